#!/bin/bash
# Runs a load generator in the background. It takes BIN, CLUSTER and RESULTS as host.sh does.
# No generator polls the fleet, since twenty of them would be a load of their own. The phases come from drive.sh.
#   traffic NAME WRITES [FLAG...]  that many writes a second, a quarter as many reads, and Zipf keys
#   ballast NAME MB [FLAG...]      stores that much in 64 KiB values, and then reads ten a second
#   await NAME                     waits until the load runs, which for ballast means that it is stored
#   abandon NAME                   ends the load, and reads nothing back
#   stop NAME                      reads back all that was written, prints the report, and fails if it is bad
set -eu
[ $# -ge 2 ] || { echo "usage: $0 traffic|ballast|await|abandon|stop NAME ..." >&2; exit 2; }
at=$RESULTS/$2

generate() {
	rm -f "$at".*
	(
		"$BIN/afloat" bench --cluster "$CLUSTER" --for 0 --watch=false --out "$at.json" "$@" >"$at.txt" 2>"$at.log" &
		echo $! >"$at.pid"
		wait $! && echo 0 >"$at.exit" || echo $? >"$at.exit"
	) </dev/null >/dev/null 2>&1 &
}

case $1 in
traffic) generate --rate $(($3 * 5 / 4)) --keys 100000 --accounts 100000 --histograms "${@:4}" ;;
ballast)
	generate --preload --keys $(($3 * 1000000 / 65536)) --sizes 64KiB --zipf 0 \
		--mix get=1 --rate 10 --request-timeout 5m "${@:4}"
	;;
await)
	until [ -s "$at.log" ]; do sleep 0.2; done
	head -n 1 "$at.log"
	grep -q ' reads  p50 ' "$at.log"
	;;
abandon) kill -KILL "$(cat "$at.pid")" ;;
stop)
	[ -e "$at.exit" ] || kill -TERM "$(cat "$at.pid")"
	until [ -s "$at.exit" ]; do sleep 0.2; done
	cat "$at.txt"
	grep -v ' reads  p50 ' "$at.log" || true
	exit "$(cat "$at.exit")"
	;;
*) echo "$0: no action $1" >&2 && exit 2 ;;
esac
