#!/bin/sh
# After `afloat fence` has succeeded, a host that was down meanwhile is elected by a fenced one, and acknowledges writes.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: host 3 is up when the fleet is fenced.
exec /usr/bin/python3 -B "$(dirname "$0")/fenced_writes.py"
