#!/bin/bash
# `rollout forward` catches a build whose DEL keeps the key. The operator rolls forward to a sound build, as the manual says.
# The former canary then crashes once, and its supervisor falls back to the caught build. No client may get a wrong answer (134, 772).
# CONTROL=1 leaves the crash out.
. "$(dirname "$0")/lib.sh"
faulty_build rare; sound_build next
RELEASES=(--release "v2=$NEW" --release "bad=$BAD" --release "fix=$W/afloat-next")
fleet 3 3 8
traffic 2 100
(i=0; while [ -d "$W" ]; do i=$((i + 1)); redis 2 SET "{gone}$i" 1; redis 2 DEL "{gone}$i"; sleep 0.05; done >/dev/null) & deleting=$!
run rollout forward --to-release bad --yes && setup_failed "the faulty build was not caught"
kill $deleting
run rollout forward --to-release fix --yes || setup_failed "the fix was not rolled out"
[ "$CONTROL" = 0 ] && kill -ABRT "$(cat "$W/host-1.pid")"
sleep 12
trust 1; health
wrong=$(deleted_keys_read 3)
if [ "$wrong" -gt 0 ]; then echo "BUG: the build that was caught has admitted itself; $wrong of 40 deleted keys are read again"; exit 1; fi
echo "ok: no answer is wrong"
