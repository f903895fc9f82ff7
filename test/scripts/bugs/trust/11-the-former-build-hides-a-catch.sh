#!/bin/bash
# `rollout restart` catches a faulty file on host 1. All hosts crash. Host 1 returns first, on the former build, as the
# message advises; hosts 2 and 3 still have the faulty file. It must not answer wrongly (13, 134).
# CONTROL=1 leaves host 1 on the faulty build.
. "$(dirname "$0")/lib.sh"
faulty_build rare
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-rare; cp "$NEW" "$PROGRAM" # The faulty build takes its fault from this name.
RELEASES=(--release "v2=$PROGRAM")
fleet 3 3 8
(i=0; while [ -d "$W" ]; do i=$((i + 1)); redis 2 SET "{gone}$i" 1; redis 2 DEL "{gone}$i"; sleep 0.05; done >/dev/null) & deleting=$!
replace_file "$BAD" "$PROGRAM"
run rollout restart --yes && setup_failed "the faulty build was not caught"
kill $deleting
[ "$(report 1 | jq .trust.caught)" = true ] || setup_failed "host 1 has not caught the build"
for n in 1 2 3; do crash_host $n; done
[ "$CONTROL" = 0 ] && RELEASES=(--release "v2=$NEW")
start_host 1; within 20 report 1
RELEASES=(--release "v2=$PROGRAM")
start_host 2; start_host 3
sleep 10; trust 1 2 3
wrong=$( (for k in $(keys 20); do [ "$(redis 2 SET "$k" 1)" = OK ] && [ "$(redis 2 DEL "$k")" = 1 ] && [ "$(redis 2 GET "$k")" = 1 ] && echo wrong & done; wait) | grep -c wrong)
if [ "$wrong" -gt 0 ]; then echo "BUG: the build that was caught is admitted; $wrong of 20 deleted keys are read again"; exit 1; fi
echo "ok: no answer is wrong"
