#!/bin/bash
# As record/11, but each store keeps its folder, as when a whole device is put back. The hosts must not answer with old
# values (promises 736, 14, 15). CONTROL=1 reboots them on their newest disks. Exit 1: the bug shows. 0: it does not. 2: no set-up.
. "$(dirname "$(realpath "$0")")/plain-hosts.inc"
fleet a 0; up a; found a
[ "$(ask 0 set k old)" = OK ] || exit 2
kill -STOP "${pids[@]}"; sleep .3; cp -a "$dir/a" "$dir/snapshot"; kill -CONT "${pids[@]}"
sleep 2; [ "$(ask 0 set k new)" = OK ] || exit 2
sleep 8; down; rm -rf "$run/a"
[ "${CONTROL:-}" = 1 ] || for id in 1 2 3; do rm -rf "${dir:?}/a/$id"/*; mv "$dir/snapshot/$id"/* "$dir/a/$id"; done
up a; sleep 8
got=$(ask 0 get k); "$A" status --cluster "$dir/a/cluster.json" >/dev/null 2>&1
echo "after SET k new was acknowledged, GET k gives '$got', and status exits with $?"
[ "$got" != old ]
