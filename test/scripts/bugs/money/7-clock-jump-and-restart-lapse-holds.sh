#!/bin/bash
# One host of three is down. All wall clocks jump by 200 hours for a few seconds, and one host restarts meanwhile. The third
# has run throughout and carries the right time. A hold of an hour must still be there (promises 16, 142, 702; kit.md: "a jump
# of all clocks that you put right within an hour" does no harm). CONTROL=1 leaves out the restart.
. "$(dirname "$0")/bank.sh"
export JUMP=$W/jump
fleet 1
client shop client-shop
need shop 20 dial; need shop 20 hold; sleep 2
stop 3
touch "$JUMP"
[ -n "$CONTROL" ] || { stop 2; start 2; }
sleep 4; need shop 20 limit 1; sleep 2 # Any command will do.
rm "$JUMP"
need shop 20 balance 1; echo "the hold: $ANSWER"
[ "$ANSWER" = "ok 700" ]
