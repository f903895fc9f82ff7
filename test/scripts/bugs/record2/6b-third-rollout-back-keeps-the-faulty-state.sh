#!/bin/bash
# A fleet has had two sound rollouts, each committed. The third is of a build whose INCRBY takes a fee. Its canary never
# leaves probation, and is the only host of five that runs it. 20 accounts get 100 each, and `rollout back` is run.
# They must then be read as 100 (promises 135, 772, 773). No fault is needed. CONTROL=1 leaves the second sound rollout out.
. "$(dirname "$0")/lib.sh"
faulty_build fee; sound_build next
RELEASES=(--release "v1=$V1" --release "v2=$NEW" --release "next=$W/afloat-next" --release "bad=$BAD")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
fleet 5 5 3
for release in v2 $([ "$CONTROL" = 0 ] && echo next); do
	run rollout forward --to-release "$release" && run rollout commit --yes && healthy || setup_failed "a sound rollout failed"
done
soak_and_pause
for k in $(keys 20); do [ "$(redis 2 INCRBY "$k" 100)" = 100 ] || setup_failed "a payment failed"; done
snapshots
LIMIT=60 run rollout back --patience 10s
sleep 30
programs; health
[ -n "${VERBOSE:-}" ] && cat "$W/last.out" "$W/status.out"
for k in $(keys 20); do redis 2 GET "$k" & done >"$W/read"; sleep 5
right=$(grep -cx 100 "$W/read")
if [ "$right" -lt 20 ]; then echo "BUG: 30 s after \`back\`, only $right of 20 balances are read rightly: $(grep -vx 100 "$W/read" | grep . | head -n 1)"; exit 1; fi
echo "ok: all balances are read rightly"
