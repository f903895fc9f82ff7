#!/bin/bash
# A scan fails with ErrCutLost, though a replica that is up still has the cut.
# Run from the project's root after make build. Exit 1: the bug shows; 0: it does not; 2: no set-up. CONTROL=1: that replica's host was never frozen.
. "$(dirname "$0")/bank.sh"
fleet 1
client shop client-shop; need shop 20 dial; need shop 20 pay 1 1
client audit consumer-warehouse; need audit 20 dial
"$AFLOAT" group transfer --group 1 --host 3 >/dev/null || no_setup transfer
need audit 20 cut; need audit 20 scan
[ -n "$CONTROL" ] || kill -STOP "${PIDS[3]}"
need audit 20 scan # Another replica answers.
${CONTROL:+true} sleep "${FREEZE:-18}"; kill -CONT "${PIDS[3]}"; healthy || no_setup thaw
for i in 1 2; do stop $i; start $i; healthy || no_setup restart; done
"$AFLOAT" group transfer --group 1 --host 1 >/dev/null || no_setup transfer
ask audit 20 scan; bad=$?
echo "the scan, on a healthy fleet in which host 3 has not restarted: $ANSWER"
sleep 1; ask audit 20 scan; echo "the same scan a second later: $ANSWER"
exit $bad
