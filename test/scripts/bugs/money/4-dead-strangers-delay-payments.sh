#!/bin/bash
# A group's three hosts are sound. The three other hosts of the fleet are stopped. A payment after a
# quiet moment must still be quick, as on 0.1.0. CONTROL=1 stops only two.
HOSTS=6
. "$(dirname "$0")/bank.sh"
fleet 1
client shop client-shop
need shop 20 dial; need shop 20 timed
for h in 4 5 $([ -n "$CONTROL" ] || echo 6); do
	stop $h
done
sleep 5; slow=0
for _ in $(seq 8); do
	sleep 1.5; need shop 20 timed; echo "$ANSWER ms"
	[ "${ANSWER#ok }" -lt 800 ] || slow=$((slow + 1))
done
[ $slow -lt 4 ]
