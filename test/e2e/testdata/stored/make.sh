#!/usr/bin/env bash
# Makes the fixtures in this folder with the real programs of earlier commits: make.sh [COMMIT...].
# It needs git, Go, redis-cli, curl and jq. An archive that is checked in is never made again, since it stands for users' data.
#
# COMMIT-mixed.tar.gz is a fleet of five in the middle of an upgrade, and COMMIT-committed.tar.gz a fleet of three after one.
# Each has host-N/ (the store), host-N.backup (taken while it served), host-N.export (of the stopped store),
# cluster.json, and placement.json (each group's hosts). stored_test.go knows the keys and sessions.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d /tmp/afloat-XXXX)
fleet=$work/fleet
port=3370 # the directory records the hosts' addresses, so stored_test.go must use the same
trap '"$work/bin/afloat" local down --dir "$fleet" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

afloat() { "$work/bin/afloat" "$@"; }
operate() { afloat "$@" --cluster "$fleet/cluster.json"; }

# send repeats a command until it gets the reply that it should. Every command here is safe to repeat.
send() {
	local want=$1 got
	shift
	for _ in $(seq 100); do
		got=$(redis-cli --user no-resend -a any --no-auth-warning -c -p $((port + 1)) "$@" 2>&1) && [ "$got" = "$want" ] && return
		sleep 0.1
	done
	echo "$*: $got" >&2 && exit 1
}

# write stores the keys and sessions of some numbers.
write() {
	for n in $(seq "$1" "$2"); do
		send OK SET "key-$n" "value-$n"
		send "$n" ONCE "$n" 1 0 0 INCRBY "count-$n" "$n"
	done
}

# compact overwrites other keys until every group has taken a snapshot.
compact() { for n in $(seq 150); do send OK SET "filler-$((n % 30))" "$(printf '%0400d' "$n")"; done; }

up() { afloat local up --dir "$fleet" --base-port $port --release v1 --groups 3 --replicas 3 "$@" -- --keep-log 8KiB; }

mixed() {
	up --hosts 5
	write 1 20
	compact
	afloat local down --dir "$fleet" # to the hosts this is a reboot, so the logs get Rejoin entries
	afloat local up --dir "$fleet"
	for host in 2 3 4 5; do
		afloat local stop --dir "$fleet" --host $host
		afloat local start --dir "$fleet" --host $host --release v2
	done
	# Host 1 stays on flat, 2 has only Pebble, 3 only bolt, 4 has begun to migrate, and 5 has switched and keeps its mirror.
	operate storage migrate --host 2 --to pebble
	operate storage migrate --host 3 --to bolt
	operate storage migrate --host 5 --to pebble
	for host in 2 3; do operate storage drop --host $host --yes 2>/dev/null || operate storage drop --host $host; done
	pause_a_migration 4
	write 21 30
	local placed joins
	placed=$(placement | jq -c '.["1"]')
	joins=$(jq -n "[1,2,3,4,5] - $placed | .[0]")
	operate group add-replica --group 1 --host "$joins"
	operate group remove-replica --group 1 --host "$(jq '.[0]' <<<"$placed")"
	write 31 40
}

# pause_a_migration leaves a host with a mirror that it has begun to fill and not switched to. That is a race, which it repeats until it wins.
pause_a_migration() {
	while :; do
		operate storage migrate --host "$1" --to pebble >/dev/null 2>&1 &
		until compgen -G "$fleet/host-$1/pebble-*/blobs/*-1.blob" >/dev/null; do :; done
		operate storage pause --host "$1"
		wait $! || return 0
		operate storage migrate --host "$1" --to flat
		operate storage drop --host "$1" --yes 2>/dev/null || operate storage drop --host "$1"
		while compgen -G "$fleet/host-$1/pebble-*" >/dev/null; do sleep 0.1; done
	done
}

committed() {
	up --hosts 3
	write 1 20
	compact
	operate rollout forward --yes 2>/dev/null || operate rollout forward
	operate rollout commit --yes
	write 21 39
	send OK MSET key-40 value-40
	send 40 ONCE 40 1 0 0 INCRBY count-40 40
	[ "$(operate status --json | jq .groups.min_app_level)" -lt 3 ] || write_batches
}

# write_batches adds up a counter in one pipeline, which a door sends as batches, the entries of level 3.
write_batches() {
	printf 'INCR batched\r\n%.0s' {1..100} | redis-cli --user no-resend -a any --no-auth-warning -p $((port + 1)) --pipe
	send 100 GET batched
}

placement() {
	sleep 1 # until host 1 has the newest directory
	curl -fsS "http://$(jq -r '.hosts[0].admin' "$fleet/cluster.json")/v1/directory" |
		jq -S '[.own, .groups[]] | map({(.group | tostring): .hosts | sort}) | add'
}

# pack stops the fleet, with a kill for its last host, and archives it.
pack() {
	local hosts
	hosts=$(jq '.hosts[].id' "$fleet/cluster.json")
	placement >"$fleet/placement.json"
	for host in $hosts; do operate storage backup --host "$host" --out "$fleet/host-$host.backup"; done
	kill -9 "$(cat "$fleet/host-$host.pid")"
	afloat local down --dir "$fleet"
	for host in $hosts; do afloat store export --data "$fleet/host-$host" --out "$fleet/host-$host.export"; done
	(cd "$fleet" && tar --sparse --owner=0 --group=0 --numeric-owner --exclude RESERVE --exclude SPARE -c \
		cluster.json placement.json host-? host-?.backup host-?.export) | gzip -9n >"$1"
	rm -rf "$fleet"
}

[ $# -gt 0 ] || set -- a6566c3 65a2d14 ea7e7c7 f88932a2 93481c62 4e5f285d
for commit in "$@"; do
	rm -rf "$work/source" && mkdir "$work/source"
	git -C "$here/../../../.." archive "$commit" | tar -xC "$work/source"
	go build -C "$work/source" -o "$work/bin/afloat" ./cmd/afloat
	go build -C "$work/source" -tags afloat_v1 -o "$work/bin/afloat-v1" ./cmd/afloat
	for scene in mixed committed; do
		$scene
		pack "$here/$commit-$scene.tar.gz"
	done
done
