#!/bin/bash
# One follower of three is frozen. A read for which Query returns an error, such as "no such item", must still be answered
# within one election (promises 17, 723). CONTROL=1 freezes no host.
. "$(dirname "$0")/bank.sh"
fleet 1
"$AFLOAT" group add --kind shelf --total 1 >/dev/null && healthy || no_setup "group add"
client op operator
need op 20 route; need op 20 look tea
leader=$("$AFLOAT" group list | awk '$1 == 2 { print $3 }')
[ -n "$CONTROL" ] || kill -STOP "${PIDS[leader % 3 + 1]}"
sleep 5; need op 2 look tea; slow=0
for _ in 1 2 3; do
	began=$SECONDS; ask op 25 look coffee; echo "$ANSWER"
	((SECONDS - began < 4)) || slow=$((slow + 1))
done
[ $slow = 0 ]
