#!/bin/bash
# The hosts' volume is in /etc/fstab, and has failed to mount. `init` must found no cluster beneath it, and `host accept` must accept
# no store there. Needs root. CONTROL=1 mounts the volume, so both must succeed. Exit 1: the bug shows. 0: it does not. 2: no set-up.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount "$0"
. "$(dirname "$(realpath "$0")")/plain-hosts.inc"
mkdir "$dir/a"; echo "volume $(realpath "$dir/a") tmpfs nofail 0 0" >"$dir/fstab"
mount --bind "$dir/fstab" /etc/fstab || exit 2
[ "${CONTROL:-}" != 1 ] || { mount -t tmpfs volume "$dir/a" && trap 'down; umount "$dir/a"; rm -rf "$dir" "$run"' EXIT; } || exit 2
fleet a 0; up a
need init --cluster "$dir/a/cluster.json" --dry-run
timeout 60 "$A" init --cluster "$dir/a/cluster.json" --token "$(sed -n 's/.*token: //p' "$dir/said")"; founded=$?
timeout 60 "$A" host accept --cluster "$dir/a/cluster.json" --host 1 --yes; accepted=$?
echo "init exits with $founded, and host accept with $accepted"
if [ "${CONTROL:-}" = 1 ]; then [ $founded$accepted = 00 ]; else [ $founded$accepted = 11 ]; fi
