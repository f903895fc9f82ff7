#!/bin/bash
# 15 hosts in five cells. The canary is in a quiet cell. INCRBY, which the new build gets wrong, runs all the time in the cell of host 13.
# Wave 2 has host 13, so the rollout must halt there, and `back` must undo it (134, 180, 270, 773).
# CONTROL=1 adds --soak 1ms, which keeps the waves in step, as they were before fb7693fa.
. "$(dirname "$0")/lib.sh"
faulty_build fee
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
fleet 15 3 5
"$NEW" group list | tee "$W/groups"
busy=$(curl -s "http://127.0.0.1:$(admin 13)/v1/groups" | jq '[.. | .group? | numbers | select(. >= 1 and . <= 5)][0]'); tag=$(tag_for "$busy" 5)
echo "busy group $busy, $tag"
head -c 500000 /dev/urandom >"$W/value"
for k in $(seq "${VALUES:-120}"); do cli 1 -x SET "$tag$k" <"$W/value" | grep -qv OK && setup_failed "the load failed"; done
cli 2 -r -1 -i 0.005 INCRBY "${tag}n" 10 >"$W/busy.out" 2>&1 &
"$NEW" group list
flags=(); [ "$CONTROL" = 1 ] && flags=(--soak 1ms)
run rollout forward --to-release bad --to-backend pebble --yes "${flags[@]}"
cut -c1-200 "$W/last.out"; programs
wrong=$(wrong_sums 2)
run rollout back --yes --patience 10s; programs
if [ "$wrong" -gt 0 ]; then echo "BUG: $wrong wrong answers: $(cat "$W/example")"; exit 1; fi
echo "ok: no answer is wrong"
