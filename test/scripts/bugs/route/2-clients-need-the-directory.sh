#!/bin/bash
# Only the directory has lost its quorum, and every group of the service serves. No client can start, and a consumer that
# begins to follow hears of no new event for minutes.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: one of the directory's hosts is killed, not two.
HOSTS=6 PLACEMENT='{"groups":[[4,5,6],[5,6,4]],"directory":[1,2,3]}'
. "$(dirname "$0")/bank.sh"
fleet 2
client old client-shop; need old 20 dial; need old 20 pay 1 2
client feed consumer-warehouse; need feed 20 dial
stop 2 KILL
[ -n "$CONTROL" ] || stop 3 KILL
sleep 3
need feed 5 follow warehouse; need feed 20 events 1; sleep 1
need old 20 pay 1 2; echo "a running client pays: $ANSWER"
bad=0
client new client-shop; ask new 60 dial && ask new 20 pay 1 2 || bad=1
echo "a new client: $ANSWER"
ask feed 30 events 2 || bad=1
echo "the consumer waits for the running client's payment: $ANSWER"
exit $bad
