#!/bin/bash
# Runs every stage of main-job.sh on this machine, at a small size, and then report.py. Each "machine" is a folder in FOLDER.
# A kill that also empties the runtime folder stands in for a power cut. BIN must hold afloat, afloat-v1 and cellfloor.
# With FAULTS=none it runs only the floor, the rest, the rollout and the commit. With FAULTS=power no machine is lost on the way.
# The hosts in DEAD, such as 7, stay dead throughout. SPARES more hosts begin empty, and take over their replicas. CERTS=certs turns on TLS.
# Of more than forty hosts only the first five are probed, since each probe watches the whole machine.
set -eu
[ $# -ge 1 ] || { echo "usage: BIN=FOLDER [BASE_PORT=10000] [FAULTS=none|power] [DEAD=ID,...] [SPARES=0] [CERTS=certs] $0 NEW_FOLDER [HOSTS]" >&2; exit 2; }
mkdir "$1"
top=$(realpath "$1") hosts=${2:-10}
BIN=$(realpath "$BIN")
listed=$((hosts + ${SPARES:-0})) probed=$((hosts > 40 ? 5 : hosts))
spare=$((listed + 1)) lost=$((hosts - 1))
[ "${FAULTS:-}" != power ] || lost=0
export BIN CLUSTER=$top/fleet-$$.json HOSTS_PER_GENERATOR=$((hosts / 2)) VALUES_MB=${VALUES_MB:-40} REST_SECONDS=${REST_SECONDS:-12}
cd "$(dirname "$0")"

on() {
	local probes=${PROBES:-all}
	[[ $1 != host-* ]] || ((${1#host-} <= probed || probed == hosts)) || probes=none
	PROBES=$probes STORES=$top/stores/$1 RESULTS=$top/results/$1 ./main-job.sh "${@:2}"
}
on_hosts() { side_by_side host "$1" $(seq "$hosts"); }
on_generators() { on generator-1 "$@" && on generator-2 "$@"; }
alive() { seq "$@" | grep -vxE "${dead//,/|}|$lost"; }
start_spare() { SPARE="d 127.0.0.1 $((${BASE_PORT:-10000} + 3 * listed))" on "host-$spare" start $spare; }

# side_by_side runs a stage on some machines of one kind at once, and gives each its number.
side_by_side() {
	local pids=() number pid
	for number in "${@:3}"; do
		on "$1-$number" "$2" "$number" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

finish() {
	for pid in "$top"/results/generator-*/*.pid; do [ ! -e "$pid" ] || [ -e "${pid%pid}exit" ] || kill -KILL "$(cat "$pid")"; done
	for machine in "$top"/results/*; do on "$(basename "$machine")" finish & done
	wait
	rm -rf "$top/stores"
}
trap finish EXIT

# shellcheck disable=SC2046 # each address is a word
./cluster-file.sh small $((hosts * 20 / 3)) $(yes 127.0.0.1 | head -n "$listed") >"$CLUSTER"
[ -z "${CERTS:-}" ] || on operator certify
# shellcheck disable=SC2046 # each id is a word
HARDWARE_SECONDS=0.2 side_by_side host hardware $(seq $probed)
on_hosts floor
on_generators traffic floor
on operator measure floor
on_generators end floor

# shellcheck disable=SC2046 # each id is a word
side_by_side host start $(seq $listed)
on operator found
dead=${DEAD:-}
for id in ${dead//,/ }; do on "host-$id" finish; done
[ -z "$dead" ] || on operator evacuate
side_by_side generator fill 1 2
on_generators traffic fleet
on host-2 profile 2
on operator forward

# shellcheck disable=SC2046 # each id is a word
if [ "${FAULTS:-}" = none ]; then
	on operator commit
else
	on operator power-cuts
	side_by_side host start 1
	sleep 5
	side_by_side host start $(alive 3 5 "$hosts")
	on operator back

	if ((lost)); then
		on operator lost-machine
		on "host-$lost" finish
		[ -z "${CERTS:-}" ] || on operator certify $spare 127.0.0.1
		start_spare
		on operator accept $spare
		on operator repair $lost
	fi
	on operator commit

	on operator blackout
	side_by_side host power-off $(alive $((lost ? spare : listed)))
	on operator power-back &
	timing=$!
	side_by_side host start $(alive $listed)
	((!lost)) || start_spare
	wait $timing
fi
on_generators read-back
./report.py "$top/results" "$top"
