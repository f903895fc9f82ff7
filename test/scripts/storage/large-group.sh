#!/bin/bash
# 600 MB of values on 2 GiB, the proportion of 2.4 GB on 8 GiB, but in one group. They are only overwritten.
# The host should keep its mirror, and refuse nothing. GROUP_COUNT=33 is the control.
. "$(dirname "$0")/lib.sh"
cluster 1 ${GROUP_COUNT:-1}; smalldisk 1 2G; S=$WORK/h1/store
start 1 $NEW --keep-log 8MiB; found
set -o pipefail
load() { $NEW bench --name k --keys 146000 --sizes 4KiB --zipf 0 --mix set=1 --quiet --watch=false --request-timeout 20s "$@" 2>&1 | tail -n 4 | grep -v "^$"; }
load --preload --for 20s --rate 3000 || exit; sleep 5
$NEW storage migrate --host 1 --to pebble 2>&1 | tail -n 1 || exit
load --for ${FOR:-150}s --rate ${RATE:-1250} & loader=$!; least=99999
while kill -0 $loader 2>/dev/null; do free=$(df -m --output=avail $S | tail -n 1); ((free < least)) && least=$((free)); sleep .5; done
echo "least free: $least MiB"; grep 'level=ERROR' $WORK/h1.log | cut -c1-200 | head -n 5; $NEW status | tail -n 1
wait $loader && ! grep -q 'level=ERROR' $WORK/h1.log && [ "$(storage 1 mirror)" = flat ]
