#!/bin/sh
# The adapter: Restore of a good backup fails on a healthy cluster if FSM.Restore takes longer than an election timeout.
# Run it from the project's root. CONTROL=1 leaves the trigger out. LIB=hashicorp runs the same steps on hashicorp/raft.
PYTHONDONTWRITEBYTECODE=1 exec /usr/bin/python3 "$(dirname "$(readlink -f "$0")")/slow_restore.py"
