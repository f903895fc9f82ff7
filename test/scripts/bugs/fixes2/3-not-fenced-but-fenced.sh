#!/bin/sh
# All disks are put back while one host of three runs 0.1.0. The archiver fences the fleet, says that it has not, and its remedy leaves the fleet down.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up. CONTROL=1 has no host of 0.1.0.
# It builds 0.1.0 from git, unless OLD_AFLOAT names its program.
exec /usr/bin/python3 -B -u "$(dirname "$0")/went_back.py" mixed
