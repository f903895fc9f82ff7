#!/bin/bash
# A call of Client.Cut whose context ends leaves a capture on the hosts, which nobody can close. Sixteen of those push out a cut that is being read.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: the same calls, with deadlines that they meet.
. "$(dirname "$0")/bank.sh"
fleet 4
client shop client-shop; need shop 20 dial; need shop 20 pay 1 2
client export consumer-warehouse; need export 20 dial; need export 20 cut; need export 20 scan
client audit consumer-warehouse; need audit 20 dial
failed=0
for i in $(seq 100); do
	deadline=$(printf 0.%03d $((2 + i % 25)))
	ask audit "${CONTROL:+2}$deadline" audit || failed=$((failed + 1))
	need audit 20 audit
done
ask export 20 scan; bad=$?
echo "$failed other calls ran out of time, and every cut that was returned was closed. The first cut's scan: $ANSWER"
exit $bad
