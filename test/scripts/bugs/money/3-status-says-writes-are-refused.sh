#!/bin/bash
# Two of three hosts freeze for five seconds while a payment is tried. Afterwards payments work, so status must be healthy
# within ten seconds (promise 76). CONTROL=1 tries no payment during the freeze.
. "$(dirname "$0")/bank.sh"
fleet 1
client shop client-shop
need shop 20 dial; need shop 20 pay 1 1
sleep 2
for round in 1 2 3; do
	frozen=("${PIDS[round]}" "${PIDS[round % 3 + 1]}")
	kill -STOP "${frozen[@]}"
	if [ -n "$CONTROL" ]; then sleep 5; else ask shop 5 pay 1 1; fi
	sleep 2; kill -CONT "${frozen[@]}"
	sleep 3; need shop 20 pay 1 1; sleep 7
	"$AFLOAT" status >"$W/status" 2>&1 && continue
	grep 'timed writes' "$W/status" || no_setup "$(cat "$W/status")"
	need shop 5 pay 1 1; echo "a payment works: $ANSWER"
	for ((s = 10; s < 90; s++)); do "$AFLOAT" status >/dev/null 2>&1 && break; sleep 1; done
	echo "status was unhealthy for about $s s after the freeze"
	exit 1
done
