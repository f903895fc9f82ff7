#!/bin/sh
# A bad sector inside the last batch makes the start salvage the store, though the batch's copy is whole. Needs root and FUSE.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same sector is zeroed, and can be read.
exec /usr/bin/python3 -B -u "$(dirname "$0")/unread_last_batch.py"
