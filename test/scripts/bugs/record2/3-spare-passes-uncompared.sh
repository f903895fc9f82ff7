#!/bin/bash
# A build whose INCRBY takes a fee is first tried on a spare, where nothing can be compared.
# A host dies, and automatic repair gives its replicas to the spare. No client may get a wrong answer (134, 769, 174).
# CONTROL=1 does not try the build on the spare. CAUGHT=1 first has the rollout proper catch it at the canary, and halt.
. "$(dirname "$0")/lib.sh"
faulty_build fee
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
HOST_FLAGS=(--repair-after 5s)
fleet 5 5 10
join_host 6 z4 --spare
within 30 "$NEW" host accept --host 6 --yes && healthy || setup_failed "the spare did not join"
traffic 2 120
[ "$CONTROL" = 0 ] && { run rollout forward --to-release bad --hosts 6 || setup_failed "the spare was not upgraded"; }
echo "the spare: $(report 6 | jq -c '{program, on_probation}')"
if [ "${CAUGHT:-0}" = 1 ]; then
	run rollout forward --to-release bad --soak 10s && setup_failed "the faulty build was not caught"
fi
crash_host 5
holds() { [ "$(report 6 | jq .replicas.total)" -ge 10 ]; }
within 40 holds; sleep 15
echo "the spare: $(report 6 | jq -c '{program, on_probation, replicas}')"
wrong=$(wrong_sums 2)
if [ "$wrong" -gt 0 ]; then echo "BUG: a build that was never compared leads; $wrong of 60 answers are wrong ($(cat "$W/example"))"; exit 1; fi
echo "ok: no answer is wrong"
