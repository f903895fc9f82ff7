#!/bin/bash
# Measures what an encrypted `afloat archive` costs under checked load, then kills every host and times `afloat promote`. All hosts run on this machine.
# usage, in the project's root after make build: [TO=URL] [FOR=SECONDS] [FREEZE=1] [KEYS=COUNT] [SIZE=BYTES] time-an-archive.sh HOSTS GROUPS RATE ROUNDS [BASE_PORT]
# Without TO the archive is a folder. It needs jq, and builds age-keygen if that is missing.
# With FREEZE the rounds are repeated with the last host frozen, in place of the promotion.
set -eu
hosts=$1 groups=$2 rate=$3 rounds=$4 port=${5:-7000} seconds=${FOR:-20}
afloat=$PWD/bin/afloat dir=$(mktemp -d) runtime=$(mktemp -d -p /dev/shm) pids=()
to=${TO:-$dir/archive} live=$dir/live/cluster.json
cleanup() {
	set +e
	kill -9 "${pids[@]}" && wait
	[ -z "${FREEZE:-}" ] || kill -9 "$(cat "$dir/live/host-$hosts.pid")"
	"$afloat" local down --dir "$dir/live"
	rm -rf "$dir" "$runtime"
} >/dev/null 2>&1
trap cleanup EXIT
keygen() { if command -v age-keygen >/dev/null; then age-keygen "$@"; else go run filippo.io/age/cmd/age-keygen "$@"; fi; }
load() { "$afloat" bench --cluster "$1" --name timed --keys "${KEYS:-100000}" --sizes "${SIZE:-256}" --accounts 100000 --rate "$rate" --watch=false --quiet "${@:2}"; }
cpu_ms() { for pid; do cat "/proc/$pid/stat"; done | awk -v hz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print ticks * 1000 / hz }'; }
host_pids() { awk 1 "$dir"/live/host-*.pid; }
await() { until grep -q "$1" "$2"; do sleep 0.1; done; }
start_archiver() {
	"$afloat" archive --cluster "$live" --to "$to" --encrypt-to "$dir/pub" -v >"$dir/archiver" 2>&1 &
	archiver=$!
	pids+=("$archiver")
	await 'can be restored' "$dir/archiver"
}
measure() {
	local before
	# shellcheck disable=SC2046
	before=$(cpu_ms $(host_pids))
	load "$live" --for "${seconds}s" >"$dir/report"
	# shellcheck disable=SC2046
	echo "# $1: hosts' CPU $(($(cpu_ms $(host_pids)) - before)) ms; $(awk '$1 == "rest" { print "writes p50", $4, $5 ", p99", $6, $7 ", p99.9", $8, $9 }' "$dir/report")"
}

keygen -pq -o "$dir/key" 2>/dev/null && keygen -y "$dir/key" >"$dir/pub"
"$afloat" local up --dir "$dir/live" --hosts "$hosts" --groups "$groups" --release v2 --base-port "$port" >/dev/null
load "$live" --preload --for 5s >/dev/null
compare() {
	for _ in $(seq "$rounds"); do
		measure "$1, without"
		start_archiver
		measure "$1, with   "
		echo "# the archiver's CPU: $(cpu_ms "$archiver") ms; $(grep -c 'no cut was' "$dir/archiver") failed cuts; $(grep -o 'paused for [^)]*' "$dir/archiver" | tail -n 4 | tr '\n' ';')"
		kill "$archiver" && wait "$archiver"
	done
}
compare "all hosts up"
if [ -n "${FREEZE:-}" ]; then
	kill -STOP "$(cat "$dir/live/host-$hosts.pid")"
	sleep 3
	compare "one host frozen"
	"$afloat" archive check --from "$to" --key "$dir/key" | cut -c 1-200 | sed 's/^/# /'
	exit
fi

start_archiver
"$afloat" standby --from "$to" --key "$dir/key" --dir "$dir/standby" >"$dir/following" 2>&1 &
pids+=($!)
jq '{name, hosts: [.hosts[] | del(.data, .pidfile)]}' "$live" | sed 's/127\.0\.0\.1:/127.0.0.2:/' >"$dir/new.json"
for id in $(seq "$hosts"); do
	"$afloat" host --cluster "$dir/new.json" --id "$id" --data "$dir/store-$id" --runtime-dir "$runtime" 2>"$dir/log-$id" &
	pids+=($!)
done
"$afloat" bench --cluster "$live" --name doomed --accounts 100000 --rate "$rate" --watch=false --quiet --for 0 >/dev/null 2>&1 &
doomed=$!
pids+=("$doomed")
await 'the standby has' "$dir/following"
sleep $((10 + RANDOM % 5))
killed=$(date +%s.%N)
# shellcheck disable=SC2046
kill -9 $(host_pids) "$doomed" "$archiver"
"$afloat" promote --cluster "$dir/new.json" --from "$to" --key "$dir/key" --dir "$dir/standby" --yes >"$dir/promoted"
served=$(date +%s.%N) cut=$(date -d "$(sed -n 's/.*ends with cut [0-9]* of \(.*\)\.$/\1/p' "$dir/promoted")" +%s.%N)
awk "BEGIN { printf \"# %.1f s of writes were lost, and the standby served %.1f s after the kill\n\", $killed - $cut, $served - $killed }"
load "$dir/new.json" --for 3s >/dev/null
"$afloat" archive check --from "$to" --key "$dir/key" | sed 's/^/# /'
