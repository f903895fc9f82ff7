#!/bin/bash
# A fleet has had two sound rollouts, each committed. The third is of a build whose INCRBY takes a fee, and its canary
# never leaves probation. The canary must be quarantined, and the groups must go on (promises 134, 764, 772, 773, 9).
# No fault is needed. CONTROL=1 leaves the second sound rollout out.
. "$(dirname "$0")/lib.sh"
faulty_build fee; sound_build next
RELEASES=(--release "v1=$V1" --release "v2=$NEW" --release "next=$W/afloat-next" --release "bad=$BAD")
fleet ${HOSTS:-5} ${HOSTS:-5} 5
for release in v2 $([ "$CONTROL" = 0 ] && echo next); do
	run rollout forward --to-release "$release" && run rollout commit --yes && healthy || setup_failed "a sound rollout failed"
done
traffic 2 60
sleep 2
run rollout forward --to-release bad --soak 10s && setup_failed "the faulty build was not caught"
grep -q 'replicas differ' "$W/last.out" || setup_failed "the rollout halted for another reason"
sleep 15
before=$(writes 2 20)
run rollout back --patience 10s
after=$(writes 2 20)
[ -n "${VERBOSE:-}" ] && "$NEW" status
if [ "$before" -lt 20 ]; then echo "BUG: with all hosts up, $before of 20 writes are done 15 s after the halt, and $after after \`back\`"; exit 1; fi
echo "ok: all writes are done after the halt"
