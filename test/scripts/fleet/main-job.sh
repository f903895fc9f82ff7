#!/bin/bash
# The main job in stages, the same for any size of fleet. It takes the variables that host.sh does, and:
#   HOSTS_PER_GENERATOR  how many hosts one generator loads (30)
#   VALUES_MB            the values that each host holds (2750). With its log it stores 1.5 to 1.8 times that.
#   WRITES_PER_HOST      client writes a second (250)
#   REST_SECONDS         the length of each measurement at rest (60)
#   DEAD                 the hosts that stay dead, such as 7,13, for the operator's stages (none)
#   LOST                 those that hold replicas, and do not return from the blackout (none)
#   PROBES               none leaves out the probes of a machine, as for most hosts of a fleet that shares one (all)
#   STAGE_SECONDS        how long a stage may take, after which it is ended and fails (1500)
# Each stage adds when it began and ended, its name and its exit status to RESULTS/stages when it ends, so it may be run in the background.
# Run the stages in this order, each on the machines that it names, as one-machine.sh does. One that fails can be run again.
#   certify        the operator's, if the cluster file names certificates: makes them. Copy their folder to every machine.
#   hardware ID    each host's but the spares', all at once: measures what its machine can do
#   floor ID       likewise: serves as the floor, which has no TLS
#   traffic floor  each generator's
#   measure floor  the operator's
#   end floor      each generator's
#   start ID       each host's; and again whenever that machine has lost power
#   found          the operator's: founds the cluster, and samples every host from now on
#   finish         on each machine in DEAD, if there are any
#   evacuate       the operator's, likewise: replaces their replicas, and leaves them in the fleet. Without a spare for each, other hosts get more than their share.
#   fill NAME      each generator's, under a name of its own
#   traffic fleet  each generator's
#   profile ID     any host's, if wanted: profiles its processor time from now on, into a file for each 20 s
#   forward        the operator's, as are all that name no other. For the latency of a rollout alone, go on with commit and read-back.
#   power-cuts     announces them. Cut the power now, and start those hosts again.
#   back           waits until all is well. Then the canary and the rest of its zone go back, and forward again.
#   lost-machine   announces that. Destroy a machine now.
#   certify ID ADDRESS  the operator's, likewise, for a spare that the cluster file does not list
#   start ID       that of a spare in its zone, with SPARE set
#   accept ID      the operator's, with the spare's id
#   repair ID
#   retire ID      gives up a host in DEAD for good. A small fleet returns from a blackout by itself only if at most two hosts are silent.
#   commit
#   blackout       announces that. Cut every host's power now.
#   power-off ID   each host's, where a kill must stand in for that
#   power-back     the operator's, in the background: times how long until every group serves. Start every host now, but for those in LOST.
#   read-back      each generator's: fails if any answer of the whole run was wrong, or a key cannot be read
#   finish         every machine's: ends what still runs
# Then gather each machine's RESULTS into a folder of its own, and run report.py on the folder that holds those.
# That fails if a request has, outside the blackout.
set -eu
[ $# -ge 1 ] || { echo "usage: $0 STAGE" >&2; exit 2; }
mkdir -p "$RESULTS" "$STORES"
if [ -z "${STAGE_IS_TIMED:-}" ]; then
	began=$EPOCHREALTIME
	STAGE_IS_TIMED=1 timeout "${STAGE_SECONDS:-1500}" "$0" "$@" && ended=0 || ended=$?
	((ended != 124)) || echo "$0: $* has hung" >&2
	echo "$began $EPOCHREALTIME $* $ended" >>"$RESULTS/stages"
	exit $ended
fi
cd "$(dirname "$0")"
share=${HOSTS_PER_GENERATOR:-30} rest=${REST_SECONDS:-60}

# dismiss ends a helper, unless its id has since passed to another program.
dismiss() {
	local file=$RESULTS/$1.helper pid born
	[ -e "$file" ] && read -r pid born <"$file" && rm "$file" || return 0
	[ "$(birth "$pid")" != "$born" ] || { kill "$pid" && while [ -e "/proc/$pid/exe" ]; do sleep 0.05; done; }
}

birth() { cut -d ' ' -f 22 "/proc/$1/stat" 2>/dev/null; }

# helper runs a command in the background, in place of the last one of that name. The name is also that of its output.
helper() {
	dismiss "$1"
	"${@:2}" </dev/null >>"$RESULTS/$1" 2>>"$RESULTS/$1.log" &
	echo "$! $(birth $!)" >"$RESULTS/$1.helper"
}

admin() { jq -r ".hosts[$1 - 1].admin // empty" "$CLUSTER"; }

# watch starts the probes of a machine, and of the given host on it.
watch() {
	[ "${PROBES:-}" != none ] || return 0
	helper stalls ./stalls.py ${1:+"$STORES" "$CLUSTER" "$1"}
	# shellcheck disable=SC2046 # a spare has no address in the cluster file
	helper machine.tsv ./machine.py "$STORES" $([ $# -eq 0 ] || admin "$1")
}

profiles() {
	while sleep 1; do ./admin.py "$1" '/debug/pprof/profile?seconds=20' >"$RESULTS/cpu.part" && mv "$RESULTS/cpu.part" "$RESULTS/cpu-$((EPOCHSECONDS - 20)).pprof" || true; done
}

# floor_cluster prints the name of a cluster file for the floor, which has neither spares nor certificates.
floor_cluster() {
	jq '(.placement.groups // [] | flatten | max) as $last | .hosts |= .[:$last] | del(.certs) + {insecure: true}' "$CLUSTER" >"$RESULTS/cluster-of-floor"
	echo "$RESULTS/cluster-of-floor"
}

case $1 in
certify) "$BIN/afloat" certs --cluster "$CLUSTER" ${2:+--host "$2" --address "$3"} >"$RESULTS/certs.log" ;;
hardware) ./hardware.py "$STORES" "$CLUSTER" "$2" | tee "$RESULTS/hardware.json" | grep . ;;
profile) helper profiles profiles "$(admin "$2")" ;;
floor)
	rm -f "$RESULTS/cellfloor.log"
	helper cellfloor env GODEBUG=asyncpreemptoff=1 "$BIN/cellfloor" -cluster "$(floor_cluster)" -id "$2" -data "$STORES"
	until [ -s "$RESULTS/cellfloor.log" ] || ((SECONDS > 60)); do sleep 0.2; done
	watch "$2"
	grep -q serving "$RESULTS/cellfloor.log" || { echo "$0: the floor does not serve; see cellfloor.log on each host of its cell" >&2 && exit 1; }
	;;
traffic)
	[ "$2" != floor ] || CLUSTER=$(floor_cluster)
	./load.sh traffic "$2" $((share * ${WRITES_PER_HOST:-250}))
	watch
	./load.sh await "$2"
	;;
measure) ./drive.sh "wait:warm-up:$((rest / 6))" "wait:$2:$rest" wait:set-up:0 ;;
end) ./load.sh stop "$2" ;;
start)
	dismiss cellfloor
	./host.sh "$2" reboot start
	watch "$2"
	;;
found)
	watch
	helper samples.jsonl ./usage.py sample "$CLUSTER" $((rest / 6))
	./drive.sh init healthy
	;;
evacuate) ./drive.sh evacuate healthy ;;
accept) ./drive.sh "accept:$2" ;;
fill) # Each value is written twice, so that each host has a long log, as it would in service.
	watch
	for load in first-pass ballast; do
		./load.sh ballast $load $((share * ${VALUES_MB:-2750} / 5)) --name "$2" # Five hosts hold each value.
		./load.sh await $load
		[ $load = ballast ] || ./load.sh abandon $load
	done
	;;
forward) ./drive.sh healthy "wait:warm-up:$((rest / 6))" "wait:rest-v1:$rest" forward "wait:rest-mirrored:$((rest / 2))" ;;
power-cuts | lost-machine | blackout) ./drive.sh "wait:$1:0" ;;
back) ./drive.sh healthy back-wave back-wave forward ;;
repair) ./drive.sh "repair:$2" healthy forward ;; # The spare has come up on the old release.
retire) ./drive.sh "repair:$2" healthy ;;
commit) ./drive.sh commit "wait:rest-v2:$rest" wait:read-back:0 ;;
power-off) ./host.sh "$2" reboot ;;
power-back) # The generators' backlog is part of the blackout.
	[ -z "${LOST:-}" ] && steps=(healthy) || steps=(vouch loaded)
	./drive.sh serving "${steps[@]}" "wait:blackout:$((rest / 2))" wait:read-back:0
	;;
read-back)
	for load in fleet ballast; do ./load.sh stop $load || true; done
	jq -es 'all(.checks | .answers > 0 and .wrong + .unread == 0)' "$RESULTS"/{fleet,ballast}.json
	;;
finish)
	for name in cellfloor stalls machine.tsv profiles samples.jsonl; do dismiss $name; done
	for home in "$STORES"/host-*; do [ ! -e "$home" ] || ./host.sh "${home##*-}" reboot; done
	;;
*) echo "$0: no stage $1" >&2 && exit 2 ;;
esac
