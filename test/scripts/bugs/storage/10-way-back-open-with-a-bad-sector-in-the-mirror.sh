#!/bin/sh
# With a bad sector in the rollback mirror's SYNCED, scrubs and status see nothing, and the old release cannot roll back. Needs root and FUSE.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same sector is zeroed, and can be read.
exec /usr/bin/python3 -B -u "$(dirname "$0")/mirror_synced.py"
