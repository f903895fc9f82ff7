#!/bin/bash
# Client.Cut "waits for one that is down", but gives up after 30 s, whatever its context allows.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: the group is down for 10 s, not 45.
HOSTS=6 PLACEMENT='{"groups":[[1,2,3],[4,5,6]]}'
. "$(dirname "$0")/bank.sh"
fleet 2
client audit consumer-warehouse; need audit 20 dial
kill -STOP "${PIDS[4]}" "${PIDS[5]}"
(sleep $((CONTROL ? 10 : 45)); kill -CONT "${PIDS[4]}" "${PIDS[5]}") >/dev/null 2>&1 &
ask audit 120 cut; bad=$?
echo "Cut, with a deadline of 120 s: $ANSWER"
wait $!
exit $bad
