#!/bin/bash
# A build whose DEL keeps keys is rolled out with default flags, to one group of 100 MB on three hosts. A host of the
# old build is killed while the canary is being compared. Every checksum shows the canary to differ, so it must not pass
# (promises 134, 180, 769). CONTROL=1 kills nothing. The kill is timed by how long a checksum takes.
. "$(dirname "$0")/lib.sh"
faulty_build rare
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
fleet 3 3 1
head -c 500000 /dev/urandom >"$W/value"
for k in $(seq 200); do [ "$(redis 2 -x SET "big$k" <"$W/value")" = OK ] || setup_failed "the load failed"; done
sleep 2
for k in $(keys 20); do [ "$(redis 2 SET "$k" alive)$(redis 2 DEL "$k")" = OK1 ] || setup_failed "a write failed"; done
redis 2 -r 1500 INCRBY count 10 >/dev/null
began=$(date +%s%N)
for _ in 1 2 3; do "$NEW" group checksum --group 1 >/dev/null || setup_failed "no checksum"; done
each=$((($(date +%s%N) - began) / 3000000))
"$NEW" rollout forward --to-release bad --patience 10s >"$W/forward.log" 2>&1 & forward=$!
until grep -qE 'comparing|Error' "$W/forward.log"; do sleep 0.01; done
canary=$(sed -n 's/.*host \([0-9]\): comparing.*/\1/p' "$W/forward.log" | head -n 1)
[ -n "$canary" ] || setup_failed "$(tail -n 1 "$W/forward.log")"
victim=$((canary % 3 + 1)) other=$(((canary + 1) % 3 + 1))
wait_ms=$((each * 5 < 1500 ? each * 5 : 1500))
sleep "$((wait_ms / 1000)).$(printf %03d $((wait_ms % 1000)))"
[ "$CONTROL" = 0 ] && crash_host $victim
wait $forward
echo "a checksum takes $each ms"; grep -E "host $canary: (comparing|done)|^Error" "$W/forward.log" | cut -c1-200
[ "$CONTROL" = 0 ] && start_host $victim
sleep 5; lead "$canary" 1
echo "the canary: $(report "$canary" | jq -c '{program, on_probation}')"; health
alive=$(for k in $(keys 20); do redis $other GET "$k"; done | grep -c '^alive')
if [ "$alive" -gt 0 ]; then echo "BUG: the canary has passed, and $alive of 20 deleted keys are read again"; exit 1; fi
echo "ok: no deleted key is read"
