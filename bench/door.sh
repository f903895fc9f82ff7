#!/bin/bash
# Measures what stock Redis clients get from a checkout's bin/afloat: pipelined SETs, 12,000 pipelined INCRs of one key, and
# single SETs on 50 connections. It does so on hosts under a supervisor, and on bare hosts. It needs redis-benchmark, redis-cli and jq.
#
# Usage: door.sh CHECKOUT [HOSTS [FIRST_PORT]]
#
# With one host, the default, no client is redirected, so a build without doors is measured at its best. With more, it is a cluster
# client if it is shown several masters. Stores are made under $TMPDIR, with real syncs. The script prints one line for each kind of
# host, with the Go client's median latency last. It exits with 1 if the counter is not 12,000.
set -euo pipefail
afloat=$(realpath "$1")/bin/afloat hosts=${2:-1} base=${3:-28500}
limit=${LIMIT:-60} # seconds for one measurement
work=$(mktemp -d) runtime=$(mktemp -d /dev/shm/afloat-door.XXXXXX) bare=()
port=$((base + 1)) cluster=$work/fleet/cluster.json

finish() {
	[ ${#bare[@]} = 0 ] || kill -USR2 "${bare[@]}" 2>/dev/null || true # they stop without handing over
	wait 2>/dev/null || true
	"$afloat" local down --dir "$work/fleet" >/dev/null || true
	rm -rf "$work" "$runtime"
}
trap finish EXIT

# rate prints redis-benchmark's commands a second, or "none" if it gave up or ran out of time.
rate() {
	{ timeout "$limit" redis-benchmark --user no-resend -a any -p $port --csv "$@" 2>/dev/null || true; } | awk -F'"' 'END { if ($4 + 0 > 0) printf "%.0f", $4; else printf "none" }'
}

# leader prints the port that a cluster client would use for a key, for redis-benchmark follows no redirect.
leader() {
	local slot
	slot=$(redis-cli -p $port cluster keyslot "$1")
	redis-cli -p $port --json cluster slots | jq ".[] | select(.[0] <= $slot and $slot <= .[1]) | .[2][1]"
}

measure() {
	local mode=() key=counter-$1 began seconds sum at
	[ "$hosts" = 1 ] || [ "$(redis-cli -p $port cluster nodes | grep -c 'master.*[0-9]-[0-9]')" -lt 2 ] || mode=(--cluster)
	set=("${mode[@]}" -t set -r 100000 -d 100)
	rate "${set[@]}" -c 50 -n 20000 >/dev/null # connections, and the first write to each group
	printf '%s: ' "$1"
	printf 'set_c50_P1=%s ' "$(rate "${set[@]}" -c 50 -P 1 -n 150000)"
	[ "$hosts" != 1 ] || printf 'set_c1_P1=%s ' "$(rate "${set[@]}" -c 1 -P 1 -n 3000)" # a cluster client needs one for each host
	printf 'set_c50_P16=%s ' "$(rate "${set[@]}" -c 50 -P 16 -n 200000)"
	printf 'set_c50_P200=%s ' "$(rate "${set[@]}" -c 50 -P 200 -n 200000)"
	at=$(leader "$key")
	began=$EPOCHREALTIME
	timeout "$limit" redis-benchmark --user no-resend -a any -p "$at" -q -c 1 -P 12000 -n 12000 incr "$key" >/dev/null 2>&1 || true
	seconds=$(awk "BEGIN { printf \"%.3f\", $EPOCHREALTIME - $began }")
	sum=$(redis-cli -c -p $port get "$key")
	printf 'incr_12000_s=%s counted=%s ' "$seconds" "$sum"
	[ "$sum" = 12000 ] || failed=1
	"$afloat" bench --cluster "$cluster" --rate 5000 --for 5s --quiet --out "$work/bench.json" >/dev/null
	printf 'go_client_p50_ms=%s\n' "$(jq '[.seconds[].p50_ms] | sort | .[length / 2 | floor]' "$work/bench.json")"
}

failed=0
"$afloat" local up --dir "$work/fleet" --hosts "$hosts" --groups 64 --release v2 --base-port "$base" -- --runtime-dir "$runtime" >/dev/null
measure supervised

# The same stores again, each with a host that has no supervisor.
for id in $(seq "$hosts"); do
	"$afloat" local stop --dir "$work/fleet" --host "$id" --door >/dev/null 2>&1 || "$afloat" local stop --dir "$work/fleet" --host "$id" >/dev/null
	GOMAXPROCS=$(($(nproc) / hosts > 2 ? $(nproc) / hosts : 2)) "$afloat" host --cluster "$cluster" --id "$id" --runtime-dir "$runtime" 2>"$work/bare-$id.log" &
	bare+=($!)
	timeout 60 bash -c 'until "$0" status --cluster "$1" >/dev/null 2>&1; do sleep 0.2; done' "$afloat" "$cluster"
done
measure bare
exit $failed
