#!/bin/bash
# The hosts of a cell hold the same groups, so their disks fill together. If that cell holds the directory, no claim can be taken,
# and so no command can move replicas away, as status advises. Needs root, for three tmpfs.
# Right: a new host with room can take over from a full one.
. "$(dirname "$0")/lib.sh"
for h in 1 2 3; do
  mkdir -p "$DIR/host-$h" && mount -t tmpfs -o size=400m fleet-disk "$DIR/host-$h" || unready "mount a tmpfs"
done
up --hosts 3 --groups 8 --replicas 3 --zones 3 --release "${RELEASE:-v1}"
for zone in a b c; do "$AFLOAT" local add --dir "$DIR" --zone $zone > /dev/null || unready "add a spare"; done
"$AFLOAT" host accept --host 4,5,6 > /dev/null || unready "accept the spares"
"$AFLOAT" bench --preload --keys 1500 --sizes 16KiB --for 1s --rate 10 --quiet > /dev/null || unready "preload"
sleep 5
for h in 1 2 3; do # each is left with 14 MiB, which is under the mark of a full disk
  used=$(df -m --output=used "$DIR/host-$h" | tail -n 1)
  mount -o remount,size=$((used + 14))m "$DIR/host-$h" || unready "shrink a tmpfs"
done
await 30 '[.hosts[:3][].storage.disk_full] | all' || unready "the disks are not full"
[ "$(cli 1 -c DEL key)" = 0 ] || unready "the disks are too full even for a delete"
"$AFLOAT" status 2> /dev/null | grep ^Next

for pair in "1 4" "2 5" "3 6"; do
  set -- $pair
  "$AFLOAT" host replace --host "$1" --with "$2" --timeout 60s > /dev/null 2> "$WORK/error" ||
    bug "every host is up and three spares are empty, but host $1 cannot be replaced: $(cat "$WORK/error")"
done
[ "$(cli 4 -c SET key value)" = OK ] || bug "the groups still refuse writes"
