#!/bin/sh
# The adapter: in a new cluster whose FSM declines empty snapshots, each rejected Restore stops the leader for good.
# Run it from the project's root. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 exec /usr/bin/python3 "$(dirname "$(readlink -f "$0")")/rejected_restore.py"
