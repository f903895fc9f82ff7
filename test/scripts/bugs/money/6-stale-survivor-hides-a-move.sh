#!/bin/bash
# Group 1 gives its slots to group 2 while one of its hosts is down. Its other two hosts then die, and the first returns.
# Group 2 is sound, so a new client must reach the moved keys (promises 865, 876). CONTROL=1: that host is up for the move.
HOSTS=6
. "$(dirname "$0")/bank.sh"
fleet 2
hosts_of() { "$AFLOAT" group list | awk -v g="$1" '$1 == g { gsub(",", " ", $4); print $4 }'; }
read -r a b c < <(hosts_of 1)
[[ " $(hosts_of 2) " =~ \ ($a|$b|$c)\  ]] && no_setup "the groups share hosts"
client op operator; client shop client-shop
need op 20 dial; need op 20 pay 1 2
[ -n "$CONTROL" ] || stop "$c"
need op 60 move 8192
need op 20 pay 1 2; sleep 2
stop "$a" KILL; stop "$b" KILL
[ -n "$CONTROL" ] || start "$c"
sleep 3
need op 10 balance 1; need op 10 pay 1 2; echo "a client that knows of the move: $ANSWER"
need shop 40 dial
ask shop 70 balance 1; echo "a new client: $ANSWER"
[[ $ANSWER == ok* ]]
