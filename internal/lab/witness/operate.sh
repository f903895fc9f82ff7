#!/bin/bash
# Plays the operator in the independent check, on the machine that records.
#
#   operate.sh BIN CLUSTER_FILE RESULTS init                  found the cluster, once its hosts are started
#   operate.sh BIN CLUSTER_FILE RESULTS record ADDRESS SEED   start the load
#   operate.sh BIN CLUSTER_FILE RESULTS begin STAGE           faults on one replica a group follow
#   operate.sh BIN CLUSTER_FILE RESULTS mark KIND TEXT        see the kinds in history.go
#   operate.sh BIN CLUSTER_FILE RESULTS outage                most volumes are missing: status must fail, and init must do no harm
#   operate.sh BIN CLUSTER_FILE RESULTS unwell TEXT           a host is down, waits or is cut off: status must fail
#   operate.sh BIN CLUSTER_FILE RESULTS expect FILTER         status must now satisfy this jq filter
#   operate.sh BIN CLUSTER_FILE RESULTS needless HOSTS        call these live hosts dead: every recovery must be refused
#   operate.sh BIN CLUSTER_FILE RESULTS leads HOST            wait until this host leads some group, so that a fault hits a leader
#   operate.sh BIN CLUSTER_FILE RESULTS settle                wait until every group has its preferred leader, and count the elections
#   operate.sh BIN CLUSTER_FILE RESULTS overload SECONDS      flood half of the groups: there must have been no election since settle
#   operate.sh BIN CLUSTER_FILE RESULTS end STAGE             the faults are over: the fleet must recover
#   operate.sh BIN CLUSTER_FILE RESULTS check                 read back, and print the verdict
#
# The stages, in order: v1 mixed migrating switched back mixed aimed committing committed.
# Under any other name the operator only waits for the fleet to recover.
# A suffix, as in back-volumes, says that more than a minority of the stores was replaced. Only then may the
# fleet need the commands that status names. Otherwise it must heal first, and new stores are accepted afterwards.
set -uo pipefail
bin=$1 results=$3 verb=$4
export AFLOAT_CLUSTER=$2
shift 4
mkdir -p "$results" && cd "$results" || exit

mark() { echo "$(date +%s%N) $*" >>marks; }
afloat() {
	echo "$(date +%T) afloat $*"
	"$bin/afloat" "$@"
} >>operator.log 2>&1
status() { "$bin/afloat" status --json --timeout 2s | jq -e "$@"; }
healthy() { status '.healthy and all(.hosts[]; .replicas.stale + .replicas.unproven == 0)' >/dev/null; }
all_on() { status "all(.hosts[]; .release == \"$1\" and .authority == \"$2\")" >/dev/null; }
ids() { jq '.hosts[].id' "$AFLOAT_CLUSTER"; }

# must runs a command until it succeeds, and records a failure after two minutes.
must() {
	local deadline=$((SECONDS + 120))
	until "$@"; do
		if ((SECONDS > deadline)); then
			mark failed "$*"
			afloat status
			tail -n 30 operator.log
			return 1
		fi
		sleep 0.3
	done
}

# obey runs "host $2" for the hosts that status lists under $1. Every store is on its real volume by then.
obey() {
	local id
	for id in $(status "$1 // [] | .[]" | grep '^[0-9]'); do afloat host "$2" --host "$id" --timeout 10s "${@:3}"; done
}
accepted() { obey .unaccepted accept --yes; status 'all(.hosts[]; .accepted)' >/dev/null; }
healed_as_advised() { healthy || { obey .groups.vouch_for vouch; obey .awaits_acceptance accept --yes; false; }; }

# during repeats a command until the stage ends.
during() { while [ -e busy ]; do "$@"; sleep 0.3; done; }

# churn copies a store afresh and switches it, both ways, so that faults meet every step.
churn() {
	afloat storage migrate --host "$1" --to flat --timeout 20s
	afloat storage drop --yes --host "$1" --timeout 5s
	afloat storage migrate --host "$1" --to pebble --timeout 20s
}

# observe notes what each host says of itself, to show what the faults met.
observe() {
	while [ -e recording ]; do
		status -c '{at: now, levels: [.groups.min_protocol_level, .groups.max_protocol_level], reversible, hosts: [.hosts[] |
			[.id, .up, .release, .authority, .mirror, .storage.stage, .replicas.stale, .replicas.unproven]]}' ||
			echo '{"hosts": []}'
		sleep 0.3
	done
}

# met counts the states in which hosts were last seen before they fell silent.
met() {
	jq -rs '. as $all | range(1; length) as $t | range(.[$t - 1].hosts | length) as $h |
		select($all[$t].hosts[$h][1] | not) | $all[$t - 1].hosts[$h] | select(.[1]) |
		"hosts lost on \(.[2]), authority \(.[3]), \(.[5])"' observed | sort | uniq -c
}

begin() {
	touch busy
	case ${1%-volumes} in
	mixed) during afloat rollout forward --to-release v2 --to-backend pebble --timeout 20s & ;;
	migrating) for id in $(ids); do ((id % 2)) && during churn "$id" & done ;;
	back) during afloat rollout back --timeout 20s & ;;
	committing) during afloat rollout commit --yes --timeout 20s & ;;
	esac
	wait
}

end() {
	rm -f busy
	if [[ $1 = *-volumes ]]; then must healed_as_advised; else must healthy; fi
	mark one "$1, no faults"
	flock operating true
	must accepted
	set -- "${1%-volumes}"
	# A switch that a power loss cut short is still ordered, and the host must finish it by itself.
	if [[ $1 = aimed* ]]; then must status 'all(.hosts[]; .storage.stage == "following")' >/dev/null; fi
	# A churn that a fault cut short may have dropped a mirror, and every host is to be verified.
	if [ "$1" = migrating ]; then
		for id in $(status '.hosts[] | select(.mirror == "" and .id % 2 == 1) | .id'); do
			must afloat storage migrate --host "$id" --to flat --timeout 60s
		done
	fi
	case $1 in
	mixed | migrating | switched | aimed) must afloat rollout forward --to-release v2 --to-backend pebble --timeout 100s && must all_on v2 pebble ;;
	back)
		must afloat rollout back --timeout 100s && must all_on v1 flat
		;;
	committing) must afloat rollout commit --yes --timeout 100s ;;
	committed)
		must status '.groups.min_protocol_level == 3 and (.reversible | not)'
		afloat rollout back --timeout 10s && mark failed "rollout back was accepted after the commit"
		;;
	esac
	if [ "$1" = migrating ] || [ "$1" = aimed ]; then
		for id in $(ids); do must afloat storage verify --host "$id" --timeout 60s & done
		wait
	fi
	must healthy
	must afloat status # whose exit status must agree
	"$bin/afloat" status | sed -n 1,2p || true # only for the log
}

# compare has the replicas of every group hash their states, once.
compare() {
	for group in $(seq "$(jq .groups "$AFLOAT_CLUSTER")"); do
		afloat group checksum --group "$group" --timeout 20s || mark failed "no equal checksums of group $group"
	done
}

case $verb in
record)
	must healthy || exit
	"$bin/witness" record "$1" "$2" >history 2>recorder.log </dev/null &
	echo $! >recording
	observe >observed 2>/dev/null </dev/null &
	must grep -q ready recorder.log
	;;
begin)
	mark one "$1"
	(flock 9 && begin "$1") 9>operating >/dev/null 2>&1 </dev/null &
	;;
init)
	found() { afloat init --token "$("$bin/afloat" init --dry-run | sed -n 's/^token: //p')"; }
	must found
	;;
outage)
	afloat status --timeout 2s && mark failed "status exited with 0 in an outage"
	afloat init --patience 1s --timeout 3s # if it founds anything, the clients see their writes vanish
	exit 0
	;;
unwell) if afloat status --timeout 1s; then mark failed "status exited with 0: $*"; fi ;;
expect) afloat status --timeout 1s; status "$1" >/dev/null || mark failed "status does not show $1" ;;
needless)
	for group in $(seq "$(jq .groups "$AFLOAT_CLUSTER")") 1000000; do
		afloat group recover --group "$group" --dead "$1" --yes --timeout 15s && mark failed "group $group was recovered needlessly" &
	done
	wait
	;;
leads) must status ".hosts[] | select(.id == $1) | .replicas.leading > 0" >/dev/null ;;
settle) must status '.healthy and .groups.displaced == 0' >/dev/null && status -c .elections >elections ;;
overload)
	mark overload overload
	kill -HUP "$(cat recording)" && sleep "$1" && kill -HUP "$(cat recording)"
	sleep 5 # what was admitted ends within the hosts' own timeout
	after=$(status -c .elections)
	[ "$after" = "$(cat elections)" ] || mark failed "overload changed the elections from $(cat elections) to $after"
	;;
mark) mark "$@" ;;
end) end "$1" ;;
check)
	compare
	mark many end
	pid=$(cat recording) && rm recording && kill "$pid"
	tail --pid="$pid" -s 0.2 -f /dev/null
	"$bin/witness" check marks <history >verdict
	held=$?
	met >>verdict
	head -n 90 verdict
	gzip -1 history
	exit $held
	;;
*) echo "operate.sh: no verb $verb" >&2 && exit 2 ;;
esac
