#!/bin/bash
# A build whose DEL keeps keys passes at an idle canary. Then keys are deleted, before and after a snapshot. When the
# rollout goes on, the second host differs from the old build, so it must halt and keep the last sound replica (769, 771).
# No fault is needed. CONTROL=1 takes no snapshot between the deletes, so the two new hosts agree with each other.
. "$(dirname "$0")/lib.sh"
faulty_build rare
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
fleet 3 3 1
for k in early late; do [ "$(redis 2 SET $k alive)" = OK ] || setup_failed "a write failed"; done
run rollout forward --to-release bad --hosts 1 || setup_failed "the canary did not pass"
[ "$(redis 2 DEL early)" = 1 ] || setup_failed "a delete failed"
[ "$CONTROL" = 0 ] && snapshots
[ "$(redis 2 DEL late)" = 1 ] || setup_failed "a delete failed"
run rollout forward
programs
[ "$(report 3 | jq -r .program)" = bad ] || { grep -q 'replicas differ' "$W/last.out" || setup_failed "the rollout halted for another reason"; echo "ok: the rollout halts before the last sound replica"; exit 0; }
echo "BUG: host 2 has passed though it differed, the last sound replica runs the faulty build, and a deleted key reads: $(redis 2 GET late)"; exit 1
