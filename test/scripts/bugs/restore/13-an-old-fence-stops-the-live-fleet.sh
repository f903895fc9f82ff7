#!/bin/sh
# An archiver that is started on an archive which 0.1.0 fenced long ago stops the live fleet, without asking.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: that archiver is of 0.1.0.
# It builds 0.1.0 from git, unless OLD_AFLOAT names its program.
exec /usr/bin/python3 -B -u "$(dirname "$0")/old_fence.py"
