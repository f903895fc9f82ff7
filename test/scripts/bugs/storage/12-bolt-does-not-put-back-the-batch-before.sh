#!/bin/sh
# On bolt, a zeroed first sector of the page of the batch before the last makes the start salvage the store.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same damage is in the last batch.
exec /usr/bin/python3 -B -u "$(dirname "$0")/bolt_one_before.py"
