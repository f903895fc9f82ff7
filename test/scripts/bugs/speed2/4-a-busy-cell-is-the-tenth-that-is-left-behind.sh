#!/bin/bash
# 36 hosts in twelve cells. The canary is in a quiet cell. INCRBY, which the new build gets wrong, runs all the time in the cell of host 34.
# Wave 2 has host 34, so the rollout must halt there, and `back` must undo it (134, 180, 270, 773).
# CONTROL=1 adds --soak 1ms, which keeps the waves in step.
PORT_STEP=40
. "$(dirname "$0")/lib.sh"
faulty_build fee
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
fleet 36 3 12
"$NEW" group list | tee "$W/groups"
busy=$(curl -s "http://127.0.0.1:$(admin 34)/v1/groups" | jq '[.. | .group? | numbers | select(. >= 1 and . <= 12)][0]'); tag=$(tag_for "$busy" 12)
echo "busy group $busy, $tag"
head -c 500000 /dev/urandom >"$W/value"
for k in $(seq "${VALUES:-120}"); do cli 1 -x SET "$tag$k" <"$W/value" | grep -qv OK && setup_failed "the load failed"; done
cli 2 -r -1 -i 0.005 INCRBY "${tag}n" 10 >"$W/busy.out" 2>&1 &
"$NEW" group list
flags=(); [ "$CONTROL" = 1 ] && flags=(--soak 1ms)
run rollout forward --to-release bad --to-backend pebble --yes "${flags[@]}"
cut -c1-200 "$W/last.out"; programs
wrong_sums 2 >/dev/null # Hosts that have passed may answer wrongly in either case, since the command had not run on them.
if ! run rollout back --yes --patience 10s; then programs; echo "BUG: the rollback fails"; exit 1; fi
echo "ok: the rollback succeeds"
