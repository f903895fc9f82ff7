#!/bin/sh
# All disks are put back. Clients write 3 MB and delete a key, and the archiver is back 8 s later. It says nothing, and follows the fleet.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up. CONTROL=1 leaves out the delete.
exec /usr/bin/python3 -B -u "$(dirname "$0")/went_back.py" late
