#!/bin/bash
# Prints a cluster file for the given machines, which are dealt in turn to five zones.
# Host N is on the Nth address. To put several hosts on a machine, repeat the whole list:
# with a multiple of five machines, those that share one also share a zone.
# The last SPARES hosts hold nothing. The others must then be a multiple of five.
# With CERTS, the fleet uses the certificates in that folder, which the stage `certify` of main-job.sh makes.
set -eu
[ $# -ge 3 ] || { echo "usage: [BASE_PORT=10000] [CELL_SIZE=5] [LEADERS=spread|concentrated] [SPARES=0] [CERTS=FOLDER] $0 NAME GROUPS ADDRESS..." >&2; exit 2; }

jq -n --arg name "$1" --argjson groups "$2" --argjson base "${BASE_PORT:-10000}" \
	--argjson cell "${CELL_SIZE:-0}" --arg leaders "${LEADERS:-spread}" --argjson spares "${SPARES:-0}" --arg certs "${CERTS:-}" '{
	name: $name, groups: $groups, insecure: true, placement: {cell_size: $cell, leaders: $leaders},
	first_rollout: {from: {release: "v1", backend: "flat"}, to: {release: "v2", backend: "pebble"}},
	hosts: [$ARGS.positional | to_entries[] | ($base + 3 * .key) as $port | {
		id: (.key + 1), zone: "abcde"[.key % 5:.key % 5 + 1],
		raft: "\(.value):\($port)", client: "\(.value):\($port + 1)", admin: "\(.value):\($port + 2)"
	}]
} | if $certs == "" then . else del(.insecure) + {certs: $certs} end | (((.hosts | length) - $spares) / 5) as $cells | if $spares == 0 then . else .placement += {
	directory: [range(1; 6)],
	groups: [range($groups) as $g | [range(5) | 1 + 5 * ($g % $cells) + (. + ($g / $cells | floor)) % 5]]
} end' --args "${@:3}"
