#!/bin/bash
# Hosts restart one at a time on new addresses, as docs/operating/hosts.md describes. Afterwards payments between groups
# are debited and never credited, and a running client reaches nothing.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: the same restarts, on the same addresses.
HOSTS=6 PLACEMENT='{"groups":[[1,2,3],[4,5,6]]}'
. "$(dirname "$0")/bank.sh"
fleet 2
client old client-shop; need old 20 dial; need old 20 pay 1 2; need old 20 balance 2
for i in 1 2 3 4 5 6; do
	stop $i
	[ -n "$CONTROL" ] || SHIFT[i]=40
	write_file; start $i
	healthy || no_setup "host $i did not come back"
	need old 20 balance $((i <= 3 ? 2 : 1)) # The client is not idle.
	[ $i = 3 ] && break
done
client mid client-shop; need mid 20 dial
for i in 1 2 3; do # Each host of group 1 leads it for a while, as in ordinary life, and sends a payment.
	"$AFLOAT" group transfer --group 1 --host $i >/dev/null || no_setup transfer
	need mid 20 pay 1 2; sleep 0.5
done
for i in 4 5 6; do
	stop $i
	[ -n "$CONTROL" ] || SHIFT[i]=40
	write_file; start $i
	healthy || no_setup "host $i did not come back"
done
client new client-shop; need new 20 dial; need new 20 pay 1 2
bad=0
for _ in $(seq "${WAIT:-30}"); do need new 20 balance 2; [ "$ANSWER" = "ok 2500" ] && break; sleep 1; done
got=${ANSWER#ok }; need new 20 balance 1
echo "five payments of 500 were acknowledged: the payer has ${ANSWER#ok }, and the payee $got"
[ "$got" = 2500 ] || bad=1
ask old 20 balance 1 || bad=1
echo "the client that ran throughout: $ANSWER"
"$AFLOAT" status >"$W/status" 2>&1; echo "afloat status exits with $?"; [ -z "$VERBOSE" ] || cat "$W/status"
exit $bad
