#!/bin/bash
# A consumer's connection stalls during Feed.Seek, which fails. The consumer is started again and, as the godoc says, begins
# again with a new cut. Then the stalled request arrives, and the copy counts payments twice.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: the stalled request never arrives.
. "$(dirname "$0")/bank.sh"
CERTS= # The links must see which request is a write.
start() {
	LISTEN=127.0.0.1:$((PORT + 60 + $1)) "$BANK" host "$1" "$W/h$1" "$RUN" >>"$W/h$1.log" 2>&1 </dev/null &
	PIDS[$1]=$!
	"$BANK" link "$(admin "$1")" "127.0.0.1:$((PORT + 60 + $1))" "$W" &
	PIDS[50 + $1]=$!
}
fleet 2
client first -; need first 20 dial
client shop -; need shop 20 dial; need shop 20 pay 1 2
need first 20 cut
touch "$W/cut"; ask first 2 seek warehouse && no_setup "the seek went through"
echo "the first Seek: $ANSWER"
stop 100 KILL; rm "$W/cut"
for _ in 1 2 3; do need shop 20 pay 1 2; done
client second -; need second 20 dial
need second 20 cut; need second 20 seek warehouse; need second 20 load 1; need second 5 follow warehouse
[ -n "$CONTROL" ] || touch "$W/healed"
sleep 2; need shop 20 pay 1 2; need second 20 events 1; sleep 1
need second 5 copy; copy=${ANSWER#ok }; need shop 20 balance 1
echo "the account has ${ANSWER#ok }, and the consumer's copy $copy"
[ "$copy" = "${ANSWER#ok }" ]
