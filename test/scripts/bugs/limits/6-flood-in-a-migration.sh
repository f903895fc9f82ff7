#!/bin/bash
# Five hosts of four shards have disks of 10 MiB a second. Clients offer five times that, in values of 900 KiB, beside 200 payments a second.
# One host begins to migrate its store. No payment may fail, their p99 must be under an election timeout, and only that host's groups may
# change leader. CONTROL=1 offers a tenth as much. It needs FUSE and loop devices.
. "$(dirname "$(realpath "$0")")/fleet.sh"
slow_disks 5 2048
GOMAXPROCS=12 FIRST=v2 found 5 33
rate 10
sleep 1 # the disks look at their rate twice a second
writes=60
[ "${CONTROL:-}" = 1 ] && writes=6
led=$("$bin/afloat" status | awk '$1 == 1 { n = $8 } END { print n + 0 }')
"$bin/afloat" bench --rate $writes --mix set=1 --sizes 900KiB --keys 100 --zipf 0 --for 45s --watch=false --quiet >"$T/large.log" 2>&1 & large=$!
"$bin/afloat" bench --rate 200 --mix add=6,balance=1 --zipf 0 --for 45s --watch=false --quiet >"$T/small.log" 2>&1 & small=$!
sleep 15
timed migrate storage migrate --host 1 --to pebble --timeout 30s
wait $small; failed=$?
elections=$("$bin/afloat" status --json | python3 -c "import json, sys; print(sum(json.load(sys.stdin)['elections'].values()))") || fail status
kill -9 $large
cat "$T/small.log"
p99=$(awk 'NR == 2 { printf "%d", $6 }' "$T/small.log")
saw="the payments' p99 was $p99 ms, with $elections elections; host 1 led $led groups"
((failed || p99 >= 1000 || elections > led)) && { echo "BUG: $saw"; exit 1; }
echo "fine: $saw"
