#!/bin/bash
# Each store is moved to a volume with cp -a, and the original is left beneath the mount. Later the mount is broken, and the
# machines reboot one at a time, each once the fleet is healthy again. The mount is mended, and all reboot.
# The fleet may wait for an operator. It must not read an older count than it has acknowledged.
. "$(dirname "$0")/lib.sh"
fail() { echo "$*"; "$NEW" status; exit 1; }
redis() { timeout 3 redis-cli --user no-resend -a any --no-auth-warning -c -p $((PORT + 1)) "$@" 2> /dev/null; }
add() { for _ in $(seq "$1"); do reply=$(redis INCR count); [[ $reply =~ ^[0-9]+$ ]] || return; acknowledged=$reply; done; }
reboot_host() { stop "$1" KILL; rm -f "${RUN:?}/host-$1-"*; }
# Folders that change places stand in for the mount.
show() { mv "$WORK/h$1" "$WORK/$3$1" && mv "$WORK/$2$1" "$WORK/h$1"; }

cluster 3 2
for i in 1 2 3; do start $i "$NEW"; done
found && add 20 || fail "no fleet"
for i in 1 2 3; do
  stop $i KILL; cp -a "$WORK/h$i" "$WORK/volume$i"; show $i volume beneath; start $i "$NEW"
  healthy || fail "host $i does not serve from its volume"
done
add 30 || fail "no writes"

missing=()
for i in 1 2 3; do
  reboot_host $i; show $i beneath volume; missing+=("$i"); start $i "$NEW"
  healthy 50 || break
done
add 100

for i in 1 2 3; do reboot_host $i; done
for i in "${missing[@]}"; do show "$i" volume beneath; done
for i in 1 2 3; do start $i "$NEW"; done
if ! healthy 25; then
  advice=$("$NEW" status | grep -o 'afloat host vouch --host [0-9,]*' | head -n 1)
  "$NEW" ${advice#afloat } > /dev/null; healthy || fail "the advice of status does not bring the fleet back"
fi
count=$(redis GET count)
[ "$count" -ge "$acknowledged" ] || fail "the count was acknowledged at $acknowledged, and reads $count"
echo "${#missing[@]} hosts had run beneath their volumes, and the count is $count"
