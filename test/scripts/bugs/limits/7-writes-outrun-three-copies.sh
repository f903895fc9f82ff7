#!/bin/bash
# As script 5, but all three hosts migrate at once, so no group can spare them. The migrations should end within 120 s.
# CONTROL=1 writes a tenth as much. It needs FUSE, loop devices and about 10 GB of memory.
. "$(dirname "$(realpath "$0")")/fleet.sh"
slow_disks 3 4096
FIRST=v2 found 3 33
rate 40
writes=44 migrations=() late=0
[ "${CONTROL:-}" = 1 ] && writes=4
"$bin/afloat" bench --rate $writes --mix set=1 --sizes 512KiB --keys 100 --zipf 0 --for 150s --watch=false --quiet >"$T/large.log" 2>&1 &
sleep 15
for host in 1 2 3; do
	"$bin/afloat" storage migrate --host $host --to pebble --timeout 120s >"$T/migrate-$host.log" 2>&1 & migrations+=($!)
done
for migration in "${migrations[@]}"; do wait "$migration" || late=$((late + 1)); done
((late == 0)) && { echo "fine: all three migrations have ended"; exit 0; }
echo "BUG: $late migrations had not ended after 120 s: $(grep -h '%' "$T"/migrate-*.log | tail -1)"
exit 1
