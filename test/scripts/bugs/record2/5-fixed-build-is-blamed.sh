#!/bin/bash
# A build whose DEL keeps keys is caught at its canary, in one group. Clients go on, so its other replicas go wrong too.
# The manual's remedy is a rollout to a fixed build, which must rebuild them (promises 772, 104).
# CONTROL=1 leaves out the deletes after the halt.
. "$(dirname "$0")/lib.sh"
faulty_build rare
RELEASES=(--release "v1=$V1" --release "bad=$BAD" --release "fixed=$NEW")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
fleet 3 3 3
for k in $(keys 20); do [ "$(redis 2 SET "$k" alive)" = OK ] || setup_failed "a write failed"; done
"$NEW" rollout forward --to-release bad --soak 1h >"$W/forward.log" 2>&1 &
within 30 grep -q soaking "$W/forward.log" || setup_failed "the canary did not soak"
redis 2 DEL "$(keys 1)" >/dev/null
within 30 grep -q 'Error: replicas differ' "$W/forward.log" || setup_failed "the faulty build was not caught"
[ "$CONTROL" = 0 ] && for k in $(keys 20); do redis 2 DEL "$k" >/dev/null; done
snapshots
run rollout forward --to-release fixed --patience 10s && { echo "ok: the fixed build is rolled out"; exit 0; }
grep -q 'replicas differ' "$W/last.out" || setup_failed "the rollout halted for another reason"
run rollout forward --patience 5s && { echo "ok: a second run ends it"; exit 0; }
echo "BUG: the sound build is blamed for the faulty one's state, and a rerun does not get past that"; exit 1
