#!/bin/bash
# A build whose INCRBY takes a fee is caught at its canary. The canary's data volume is put back from a copy of before
# the rollout, and it boots while its peers are silent for 3 s, as when its network comes up late.
# It must stay on probation (promises 134, 768, 769, 14). CONTROL=1 leaves the silence out.
. "$(dirname "$0")/lib.sh"
faulty_build fee
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
fleet 3 3 6
stop_host 1; cp -a "$W/host-1" "$W/copy"; start_host 1; healthy || setup_failed "host 1 did not return"
traffic 2 120
sleep 1
run rollout forward --to-release bad --soak 10s && setup_failed "the faulty build was not caught"
grep -q 'replicas differ' "$W/last.out" || setup_failed "the rollout halted for another reason"
crash_host 1; rm -rf "$W/host-1" "$RUN/1"; cp -a "$W/copy" "$W/host-1"
peers=$(cat "$W"/host-[23].pid)
[ "$CONTROL" = 0 ] && kill -STOP $peers
start_host 1; sleep 3
kill -CONT $peers
sleep 15
echo "host 1: $(report 1 | jq -c '{program, on_probation, replicas}')"; health
wrong=$(wrong_sums 2)
if [ "$wrong" -gt 0 ]; then echo "BUG: the build that was caught leads; $wrong of 60 answers are wrong ($(cat "$W/example"))"; exit 1; fi
echo "ok: no answer is wrong"
