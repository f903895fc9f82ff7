#!/bin/bash
# Hosts have a runtime folder of their own, as deploy/afloat.service gives them. The new release crashes on all three, with their mirrors attached.
# The operator runs the runbook's command with the old program: `afloat store rollback --data DIR`.
# Right: it takes up the complete mirror, or its refusal names --runtime-dir.
. "$(dirname "$0")/lib.sh"
up 3 2 3
"$AFLOAT" rollout forward --to-release v2 --to-backend pebble > /dev/null || unready forward
[ "$(cli 1 -c SET a 1)" = OK ] && await 20 '.way_back.state == "open"' || unready "the way back is not open"
power_off 1 2 3
sleep 0.5
"$BIN/afloat-v1" store rollback --data "$WORK/host-1" > rollback.out 2>&1 && exit 0
! grep -q -e --runtime-dir rollback.out || exit 0
"$BIN/afloat-v1" store rollback --data "$WORK/host-1" --runtime-dir "$WORK/run/1" > /dev/null || unready "the mirror was not complete"
bug "the mirror is complete, and --runtime-dir takes it up. The runbook's command says: $(< rollback.out)"
