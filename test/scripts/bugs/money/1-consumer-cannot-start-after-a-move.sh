#!/bin/bash
# A group has been split once, and the busy feed is full. New consumers must start, and Skip must rescue those that fail
# (promises 870, 871). Each takes 20 ms for a batch. CONTROL=1 splits no group. LONG_AGO=1 first waits until the feeds have dropped all events from before the split.
. "$(dirname "$0")/bank.sh"
fleet 2
client op operator; client reader consumer-warehouse
need op 20 dial; need reader 20 dial
need op 20 retain 1000000
need op 5 steady 1000
paid() { until need op 5 flooded; [ "${ANSWER#ok }" -ge "$1" ]; do sleep 0.1; done; }
paid 12000
[ -n "$CONTROL" ] || "$AFLOAT" grow --split 1 --yes >/dev/null 2>&1 || no_setup split
[ -z "$LONG_AGO" ] || paid 34000
first=0 again=0
for i in $(seq 10); do
	ask reader 0.6 try "warehouse/$i" 20 && continue
	echo "consumer $i: $ANSWER"
	[[ $ANSWER == *dropped* ]] || no_setup "$ANSWER"
	first=$((first + 1))
	need reader 10 skip "warehouse/$i"
	ask reader 0.6 try "warehouse/$i" 20 || again=$((again + 1))
done
echo "$first of 10 new consumers got ErrFellBehind, and $again of those again straight after Skip"
[ $first = 0 ]
