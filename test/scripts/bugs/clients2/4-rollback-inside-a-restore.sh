#!/bin/sh
# The adapter: a leader that is killed while its FSM tries a Restore, and then starts on 0.1.0, skips later commands.
# Run it from the project's root. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 exec /usr/bin/python3 "$(dirname "$(readlink -f "$0")")/rollback.py"
