#!/bin/sh
# A bad sector in the file that holds the copy of an earlier batch stops the running host. Needs root and FUSE.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same sector is zeroed, and can be read.
exec /usr/bin/python3 -B -u "$(dirname "$0")/rewritten_in_place.py"
