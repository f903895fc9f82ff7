#!/bin/sh
# All hosts of an archived fleet reboot on snapshots of their disks. The fleet serves old values, and the archive follows it.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: they reboot on their newest disks.
exec /usr/bin/python3 -B -u "$(dirname "$0")/went_back.py"
