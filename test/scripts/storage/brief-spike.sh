#!/bin/bash
# Another program fills the disk for one second. Later, with the disk mostly free, the new release will not run.
# The host should still be able to go back on its own data. SPIKE=no is the control.
. "$(dirname "$0")/lib.sh"
cluster 1 8; smalldisk 1 2G; S=$WORK/h1/store
start 1 $OLD; found; stop 1; start 1 $NEW; healthy; $NEW storage migrate --host 1 --to pebble | tail -n 1
$NEW bench --name k --keys 10000 --sizes 4KiB --mix set=1 --quiet --watch=false --preload --for 10s --rate 6000 | tail -n 1; sleep 2
show() { echo "$1: flat $(du -smc $S/flat-* 2>/dev/null | tail -n 1 | cut -f1) MiB, pebble $(du -sm $S/pebble-* | cut -f1) MiB, free $(df -m --output=avail $S | tail -n 1) MiB"; }
show "40 MB of values"
[ "$SPIKE" = no ] || { fallocate -l $(($(df -k --output=avail $S | tail -n 1) - 20000))K $WORK/h1/spike; sleep 1; rm $WORK/h1/spike; }
sleep 10; show "10 s later"; $NEW status; stop 1
! grep 'mirror is deleted' $WORK/h1.log && $OLD store rollback --data $S --runtime-dir $RUN
