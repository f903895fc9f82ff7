#!/bin/bash
# Three hosts join a fleet of three, with a later build whose INCRBY takes a fee. `grow` then founds groups, one of them on just those hosts.
# Host 3 is then removed, so that host 6 gets busy replicas. No client may get a wrong answer (134, 769). CONTROL=1 leaves `grow` out.
# `grow` itself ends with an error after it has founded the groups, since the demo's faulty state machine cannot take slots.
. "$(dirname "$0")/lib.sh"
faulty_build fee
RELEASES=(--release "v2=$NEW")
fleet 3 3 12
traffic 1 100
RELEASES=(--release "v2=$BAD")
three_more
[ "$CONTROL" = 0 ] && run grow --groups 24 --yes
sleep 3
LIMIT=40 run host remove --host 3
for g in $(seq 12); do timeout 1.5 "$NEW" group transfer --group "$g" --host 6 --patience 1s >/dev/null 2>&1; done
sleep 8
grep -h "without a canary" "$W"/host-*.log | cut -c1-200
trust 4 5 6; health
wrong=$(wrong_sums 1)
if [ "$wrong" -gt 0 ]; then echo "BUG: a build that was never compared leads; $wrong of 60 answers are wrong ($(cat "$W/example"))"; exit 1; fi
echo "ok: no answer is wrong"
