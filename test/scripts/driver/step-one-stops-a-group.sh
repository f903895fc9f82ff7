#!/bin/bash
# Step 1 of "Mounting a volume that was missing", to the letter. Host 1 is in two sets of groups, as a borrowed host is. It waits in one, and
# has been refilled beneath its volume in the other, where host 4 then gets a new disk. Status says that replicas wait on hosts 1 and 4.
# Right: a host that status names as waiting can be mounted without loss of a quorum, unless status warns of it and safe-to-stop refuses.
. "$(dirname "$0")/lib.sh"
describe 5 2 3
jq '.placement = {groups: [[2,1,3],[4,1,5]], directory: [1,2,3]} | .hosts[3].zone = "b" | .hosts[4].zone = "c"' cluster.json > c && mv c cluster.json
mount_volume 1 2 3 4 5
found v2
waiting() { echo "any(.hosts[]; .id == $1 and .replicas.waiting > 0)"; }
reboot_without_volume 2
await 30 .healthy || unready "host 2 is not refilled"
reboot_without_volume 1
await 30 "$(waiting 1) and any(.hosts[]; .id == 1 and .replicas.total == 3 and .replicas.stale == 2)" || unready "host 1 is not refilled in group 2 alone"
reboot_on_new_disk 4
await 30 "$(waiting 4)" || unready "host 4 does not wait"
[ "$(cli 5 -c SET a 1)" = OK ] || unready "group 2 does not serve"

said=$("$AFLOAT" status 2> /dev/null)
if grep -qE 'replicas wait on hosts? 1\b' <<< "$said" && ! grep -qE 'may count on the present folder of hosts? 1\b' <<< "$said"; then # step 1
  stop 1; mount_volume 1; start 1
elif "$AFLOAT" host safe-to-stop --host 1 > /dev/null 2>&1; then # step 2
  stop 1; mount_volume 1; start 1
fi
"$AFLOAT" host accept --host 4 --yes --timeout 15s > /dev/null 2>&1
await 20 '.groups.leaderless == 0' || bug "after the runbook for host 1, group 2 has no leader, and gets none: $(cli 5 -c GET a)"
