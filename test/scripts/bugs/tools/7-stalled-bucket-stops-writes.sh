#!/bin/bash
# A bucket that stalls during the archive's snapshots makes the hosts refuse writes. Needs weed in the PATH, and 2 GB of memory.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the bucket does not stall.
exec "$(dirname "$0")/isolated.sh" stalled_snapshot.py
