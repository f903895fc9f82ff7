#!/bin/bash
# A stopped store on XFS is copied with `cp -a`, and the host goes on from the copy. Later it is down while another program fills the volume.
# It should restart. COPY=no is the control. On ext4, try MKFS="mkfs.ext4 -q -m0" CP=--sparse=always.
. "$(dirname "$0")/lib.sh"
cluster 1 4; smalldisk 1 1G "${MKFS:-mkfs.xfs -q}"; S=$WORK/h1/store
start 1 $OLD; found
load() { $NEW bench --name k --keys 10000 --sizes 4KiB --mix set=1 --quiet --watch=false --request-timeout 2s "$@" 2>&1 | tail -n 1; }
load --preload --for 1s --rate 100; stop 1; start 1 $NEW; healthy; $NEW storage migrate --host 1 --to pebble | tail -n 1; sleep 2; stop 1
if [ "$COPY" != no ]; then cp -a $CP $S $S.copy; rm -rf $S; mv $S.copy $S; fi
start 1 $NEW; healthy; sleep 2
echo "RESERVE: $(stat -c '%s bytes long, %b blocks' $S/RESERVE); status says $(storage 1 reserve_bytes)"
stop 1 KILL; fill 1; fill 1; start 1 $NEW; sleep 3; failed=0
alive 1 && echo "it restarts on the full disk" || { echo "it does NOT restart: $(tail -n 1 $WORK/h1.log)"; failed=1; }
stop 1 KILL; $OLD store rollback --data $S --runtime-dir $RUN 2>&1 || failed=1
exit $failed
