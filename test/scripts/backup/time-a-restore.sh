#!/bin/bash
# Times `afloat backup` under checked load, and `afloat restore` at other addresses, with all hosts on this machine.
# usage, in the project's root after make build: time-a-restore.sh HOSTS GROUPS KEYS VALUE_SIZE [BASE_PORT]
set -eu
hosts=$1 groups=$2 keys=$3 size=$4 port=${5:-7000}
afloat=$PWD/bin/afloat dir=$(mktemp -d) runtime=$(mktemp -d -p /dev/shm) pids=()
cleanup() {
	set +e
	kill -9 "${pids[@]}" && wait
	"$afloat" local down --dir "$dir/live"
	rm -rf "$dir" "$runtime"
} >/dev/null 2>&1
trap cleanup EXIT
timed() { local TIMEFORMAT="$1: %R s, and %U + %S s of CPU in the command"; shift; time "$afloat" "$@"; }
load() { "$afloat" bench --cluster "$1" --name timed --keys "$keys" --sizes "$size" --rate 500 --watch=false --quiet "${@:2}"; }

"$afloat" local up --dir "$dir/live" --hosts "$hosts" --groups "$groups" --release v2 --base-port "$port" >/dev/null
load "$dir/live/cluster.json" --preload --for 10s
load "$dir/live/cluster.json" --for 0 &
pids+=($!)
sleep 3
timed backup backup --cluster "$dir/live/cluster.json" --to "$dir/backups"
kill -TERM "$(pgrep -P "${pids[0]}")"
wait "${pids[0]}"
timed check backup check --from "$dir/backups"

jq '{name, hosts: [.hosts[] | del(.data, .pidfile)]}' "$dir/live/cluster.json" | sed 's/127\.0\.0\.1:/127.0.0.2:/' >"$dir/new.json"
"$afloat" local down --dir "$dir/live" >/dev/null
rm -r "$dir/live"
pids=()
for id in $(seq "$hosts"); do
	"$afloat" host --cluster "$dir/new.json" --id "$id" --data "$dir/store-$id" --runtime-dir "$runtime" 2>"$dir/log-$id" &
	pids+=($!)
done
timed restore restore --cluster "$dir/new.json" --from "$dir/backups" --yes
"$afloat" status --cluster "$dir/new.json"
load "$dir/new.json" --for 5s
grep -h 'level=\(WARN\|ERROR\)' "$dir"/log-* | head -5
