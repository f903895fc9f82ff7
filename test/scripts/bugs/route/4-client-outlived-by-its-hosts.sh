#!/bin/bash
# Two followers are replaced while a client pays, and then the leader is killed. The group serves, and the client never finds it again.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: only one follower is replaced.
. "$(dirname "$0")/bank.sh"
fleet 1
client shop client-shop; need shop 20 dial; need shop 20 pay 1 1
"$AFLOAT" group transfer --group 1 --host 1 >/dev/null || no_setup transfer
for old in 3 2; do
	new=$((old + 3)); LISTED="${LISTED:-1 2 3} $new"; write_file
	"$AFLOAT" certs --dir "$W/certs" --host $new >/dev/null 2>&1 || no_setup certs
	start $new "$(admin 1)"; sleep 3
	"$AFLOAT" host accept --host $new >/dev/null || no_setup accept
	"$AFLOAT" host replace --host $old --with $new >/dev/null || no_setup replace
	stop $old KILL 2>/dev/null
	need shop 20 pay 1 1
	[ -z "$CONTROL" ] || break
done
stop 1 KILL
ask shop 20 pay 1 1; bad=$?
echo "running client: $ANSWER"
client new client-shop; need new 30 dial; need new 20 pay 1 1; echo "new client: $ANSWER"
exit $bad
