#!/bin/bash
# While some goroutines send commands of over 64 KiB through a client, its small commands to that group are never sent.
# The client has the operator's certificate, since a client's cannot yet send that much (guards/1).
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: the small commands go through another client.
. "$(dirname "$0")/bank.sh"
fleet 1
client shop operator; need shop 20 dial; need shop 20 timed
small=shop
[ -z "$CONTROL" ] || { small=other; client other operator; need other 20 dial; need other 20 timed; }
need shop 1 flood "${WRITERS:-16}" 70000; sleep 1
late=0
for _ in 1 2 3 4 5; do
	need shop 1 flooded; before=${ANSWER#ok }
	ask $small 5 timed && [ "${ANSWER#ok }" -lt 1000 ] || late=$((late + 1))
	answer=$ANSWER; need shop 1 flooded
	echo "a small payment (ms): $answer; $((${ANSWER#ok } - before)) large ones were answered meanwhile"
done
echo "$late of 5 small payments took over an election timeout"
[ $late -lt 2 ]
