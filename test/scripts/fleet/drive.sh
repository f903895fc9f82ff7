#!/bin/bash
# Takes the operator's steps in turn, and notes in steps.tsv when each began and ended, and how
# many runs it took. It takes BIN, CLUSTER and RESULTS as host.sh does, and ROLLOUT_FLAGS if set.
#   init                       founds the cluster, once every host is started
#   accept:ID                  accepts the store of a host that has joined
#   healthy                    waits until status finds no problem, but that the hosts in DEAD (such as 7,13) are down
#   serving                    waits until every group has a leader, but for those that have a replica on a host in LOST
#   vouch                      gives those a leader too, by vouching for the hosts that status names
#   loaded                     waits until every host but those in DEAD and LOST is up, and has little left to apply
#   wait:NAME:SECONDS          does nothing, and gives that time a name
#   forward, back, commit      the whole rollout
#   forward-wave, back-wave    its first wave alone
#   evacuate                   replaces the replicas of the hosts that are down, and retires none
#   repair:ID                  gives up a host that is lost for good
# The driver halts when a fault outlasts its patience, and the runbook then says to run it again.
set -eu
[ $# -ge 1 ] || { echo "usage: $0 STEP..." >&2; exit 2; }
export AFLOAT_CLUSTER=$CLUSTER TZ=UTC
afloat=$BIN/afloat
log=$RESULTS/rollout.log
read -ra flags <<<"--limit 200 ${ROLLOUT_FLAGS:-}"

save_directory() { "$(dirname "$0")/admin.py" "$(jq -r '.hosts[0].admin' "$CLUSTER")" /v1/directory >"$RESULTS/directory.json"; }

found() { "$afloat" init --token "$("$afloat" init --dry-run | sed -n 's/^token: //p')" && save_directory; }

vouch() {
	local status hosts
	until status=$("$afloat" status --json) && jq -e '.groups.leaderless == 0' <<<"$status" >/dev/null; do
		hosts=$(jq -r '.groups.vouch_for // [] | join(",")' <<<"$status")
		[ -z "$hosts" ] || { echo "vouching for hosts $hosts" && "$afloat" host vouch --host "$hosts"; } || return
		sleep 3
	done
}

# await polls the status until a condition holds. Each minute it logs what is wrong.
await() {
	local next=$((SECONDS + 60))
	until "$afloat" status --json 2>/dev/null | jq -es ".[0] | $1" >/dev/null; do
		((SECONDS < next)) || { "$afloat" status || true; } | head -n 20
		((SECONDS < next)) || next=$((SECONDS + 60))
		sleep 1
	done
}

# one_wave ends the driver during the soak that follows the first wave, unless that was also the last.
one_wave() {
	: >"$log.wave"
	"$afloat" rollout "$1" "${flags[@]}" --soak 1h >"$log.wave" 2>&1 &
	until grep -q soaking "$log.wave" || ! kill -0 $! 2>/dev/null; do sleep 0.2; done
	"$afloat" rollout pause
	local ended=0
	wait $! || grep -q soaking "$log.wave" || ended=1
	cat "$log.wave"
	return $ended
}

take() {
	case $1 in
	init) found ;;
	accept:*) "$afloat" host accept --yes --host "${1#*:}" ;;
	healthy) await "[.hosts[] | select(.up | not).id] - [${DEAD:-}] == [] and all(.problems[]?; startswith(\"down: \"))" ;;
	evacuate) "$afloat" repair --yes && save_directory ;;
	serving) await ".groups.leaderless <= $(jq "[.groups[] | select(.hosts - [${LOST:-}] != .hosts)] | length" "$RESULTS/directory.json")" ;;
	vouch) vouch ;;
	loaded) await "[.hosts[] | select(.up and .replicas.apply_lag < 10000 | not).id] - [${DEAD:-}] - [${LOST:-}] == []" ;;
	wait:*:*) sleep "${1##*:}" ;;
	forward | back) "$afloat" rollout "$1" "${flags[@]}" ;;
	forward-wave | back-wave) one_wave "${1%-wave}" ;;
	repair:*) "$afloat" repair --yes --dead "${1#*:}" ;;
	commit) "$afloat" rollout commit --yes --limit 200 ;;
	*) echo "$0: no step $1" && exit 2 ;;
	esac
}

for step in "$@"; do
	began=$(date +%s) runs=1
	echo "== $step" >>"$log"
	until take "$step" >>"$log" 2>&1; do
		((++runs <= 5)) || { echo "$0: $step failed 5 times; see $log" >&2; exit 1; }
		sleep 3
	done
	printf '%s\t%s\t%s\t%s\n' "$step" "$began" "$(date +%s)" "$runs" | tee -a "$RESULTS/steps.tsv"
done
