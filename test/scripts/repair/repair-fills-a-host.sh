#!/bin/bash
# A repair without a spare gives one host the replicas of two, whether or not its disk can hold them. Needs root, for one tmpfs.
# RELEASE=v2 runs it after the commit. Right: the repair refuses, or ends, and every group still takes writes.
. "$(dirname "$0")/lib.sh"
mkdir -p "$DIR/host-4" && mount -t tmpfs -o size=400m fleet-disk "$DIR/host-4" || unready "mount a tmpfs"
up --hosts 6 --groups 32 --replicas 3 --zones 3 --release "${RELEASE:-v1}"
"$AFLOAT" bench --preload --keys 16000 --sizes 16KiB --for 1s --rate 10 --quiet > /dev/null || unready "preload"
await 60 .healthy || unready "the fleet is not healthy"
room() { "$AFLOAT" status --json | jq -r '.hosts[3].storage | "\(.disk_bytes / 1048576 | floor) MiB stored, \(.free_bytes / 1048576 | floor) MiB free"'; }
# Each key is offered to the hosts that are up, until one of them does not redirect.
refused() {
  for k in $(seq 100); do
    for h in 2 3 4 5 6; do answer=$(cli $h SET "key$k" value); [[ $answer == MOVED* ]] || break; done
    echo "$answer"
  done | grep -cv '^OK'
}

crash 1
await 30 '.groups.leaderless == 0 and .groups.under_replicated > 0' || unready "no new leaders"
sleep 3
echo "With host 1 dead, host 4 has $(room), and $(refused) of 100 writes are refused."
"$AFLOAT" repair --yes --timeout 90s 2>&1 | tee "$WORK/repair"
failing=$(refused)
echo "After the repair, host 4 has $(room), and $failing of 100 writes are refused."

faults=()
await 10 '.hosts[3].storage.disk_full | not' || faults+=("the repair has filled the disk of host 4, which its own groups need;")
grep -q 'cut short' "$WORK/repair" && faults+=("it was still waiting after 90 s;")
[ "$failing" = 0 ] || faults+=("groups that served before it now refuse writes;")
if [ ${#faults[@]} -gt 0 ]; then
  "$AFLOAT" repair --yes --timeout 40s > /dev/null 2> "$WORK/again" || faults+=("and a second repair fails: $(cat "$WORK/again")")
  bug "${faults[*]}"
fi
