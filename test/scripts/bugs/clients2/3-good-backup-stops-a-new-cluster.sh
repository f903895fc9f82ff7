#!/bin/sh
# The adapter: restoring a good, large backup into a new cluster stops its servers for good, if the FSM declines empty snapshots.
# Run it from the project's root. CONTROL=1 leaves the trigger out. LIB=hashicorp runs the same steps on hashicorp/raft.
PYTHONDONTWRITEBYTECODE=1 exec /usr/bin/python3 "$(dirname "$(readlink -f "$0")")/slow_first_restore.py"
