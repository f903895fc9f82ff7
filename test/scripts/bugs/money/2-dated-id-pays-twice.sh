#!/bin/bash
# A payment is made under an ExpiringID with a KeepIDs of a minute. The next build of the client has the default of a day,
# and repeats it. Such an id "never runs a command twice, however late it is retried", and "any build may change" KeepIDs.
# CONTROL=1 keeps KeepIDs at a minute. It takes three minutes.
. "$(dirname "$0")/bank.sh"
export KEEP_IDS=1m
fleet 1
client first client-shop
made=$(date +%s)
need first 20 dial; need first 20 dated "$made"; echo "first call: $ANSWER"
sleep 160
[ -n "$CONTROL" ] || KEEP_IDS=24h
client second client-shop
need second 20 dial; ask second 20 dated "$made"; echo "retry: $ANSWER"
need second 20 balance 1; echo "balance: $ANSWER"
[ "$ANSWER" = "ok -500" ]
