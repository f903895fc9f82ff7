#!/bin/bash
# Another program uses up the inodes of one host's volume, which has plenty of free bytes.
# The host should say why it takes no data, and go on when there are inodes again. Without any it should
# still start, and go back.
. "$(dirname "$0")/lib.sh"
cluster 3 4; smalldisk 1 2G "mkfs.ext4 -q -m0 -N 2000"; S=$WORK/h1/store
for i in 1 2 3; do start $i $OLD --keep-log 4MiB; done; found
load() { $NEW bench --name k --keys 10000 --sizes 4KiB --mix set=1 --quiet --watch=false --request-timeout 5s "$@" 2>&1 | tail -n 3; }
load --preload --for 1s --rate 100 > /dev/null; stop 1; start 1 $NEW --keep-log 4MiB; healthy; $NEW storage migrate --host 1 --to pebble | tail -n 1
mkdir $WORK/h1/junk; eat() { for n in $(seq 2100); do : > $WORK/h1/junk/$1.$n || break; done 2>/dev/null; }
load --for 20s --rate 1500 & for round in $(seq 40); do eat $round; sleep .5; done; wait $!
eat last; sleep 1; $NEW status 2>&1 | tee $WORK/status; df -h $WORK/h1 | tail -n 1
grep -q inodes $WORK/status && grep -q inodes $WORK/h1.log || { echo "it gives no reason"; exit 1; }
rm -r $WORK/h1/junk; healthy || { echo "it does not go on"; exit 1; }
for _ in $(seq 300); do [ "$(storage 1 mirror_attached)" = True ] && break; sleep .2; done
answers() { for _ in $(seq 100); do [ "$(storage 1 authority 2>/dev/null)" = $1 ] && return; sleep .2; done; tail -n 3 $WORK/h1.log; return 1; }
mkdir $WORK/h1/junk; stop 1 KILL; eat again; start 1 $NEW; answers pebble || { echo "it does not start without inodes"; exit 1; }
stop 1 KILL; eat more
$OLD store rollback --data $S --runtime-dir $RUN || { echo "it does not go back without inodes"; exit 1; }
eat still; start 1 $OLD; answers flat || { echo "the old release does not start without inodes"; exit 1; }
rm -r $WORK/h1/junk; healthy
