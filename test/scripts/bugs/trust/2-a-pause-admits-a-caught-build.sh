#!/bin/bash
# A faulty build replaces the program's file, and `rollout restart` catches it at the canary. Host 2 then crashes, and its
# supervisor starts the replaced file. Host 3, the last sound one, is frozen for ten seconds, and returns.
# No client may get a wrong answer (134, 180). CONTROL=1 does not freeze host 3.
. "$(dirname "$0")/lib.sh"
faulty_build fee
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-fee; cp "$NEW" "$PROGRAM"
RELEASES=(--release "v2=$PROGRAM")
fleet 3 3 8
one_key 3
replace_file "$BAD" "$PROGRAM"
run rollout restart --yes && setup_failed "the faulty build was not caught"
kill -9 "$(cat "$W/host-2.pid")"; sleep 6
trust 1 2 3
[ "$CONTROL" = 0 ] && kill -STOP "$(cat "$W/host-3.pid")"
sleep "${FREEZE:-10}"
kill -CONT "$(cat "$W/host-3.pid")"; sleep 8
trust 1 2 3
wrong=$(wrong_sums 3)
if [ "$wrong" -gt 0 ]; then echo "BUG: the build that was caught is admitted; $wrong of 60 answers are wrong ($(cat "$W/example"))"; exit 1; fi
echo "ok: no answer is wrong"
