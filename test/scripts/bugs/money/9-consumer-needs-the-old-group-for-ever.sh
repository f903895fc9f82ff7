#!/bin/bash
# Group 1 once gave a few slots to group 2, and the consumer has handled events from long after that. Then group 1 loses its
# quorum, and the consumer calls Follow again. It must still get group 2's events (promises 865, 868, 876). CONTROL=1: no move.
HOSTS=6
. "$(dirname "$0")/bank.sh"
fleet 2
hosts_of() { "$AFLOAT" group list | awk -v g="$1" '$1 == g { gsub(",", " ", $4); print $4 }'; }
read -r a b c < <(hosts_of 1)
[[ " $(hosts_of 2) " =~ \ ($a|$b|$c)\  ]] && no_setup "the groups share hosts"
client op operator; client reader consumer-warehouse
need op 20 dial; need reader 20 dial; need op 20 pay 1 2
[ -n "$CONTROL" ] || need op 60 move 10
for _ in 1 2 3; do need op 20 pay 2 2; done
need reader 3 try warehouse 0; [ "$ANSWER" = "ok 4" ] || no_setup "the first events: $ANSWER"
stop "$a" KILL; stop "$b" KILL
for _ in 1 2 3; do need op 20 pay 2 2; done
ask reader 20 try warehouse 0; echo "events of group 2 in 20 s, of 3: $ANSWER"
[ "$ANSWER" = "ok 3" ]
