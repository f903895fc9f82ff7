#!/bin/bash
# Takes the operator's steps in turn, and notes in steps.tsv when each began and ended, and how
# many runs it took. It takes BIN, CLUSTER and RESULTS as host.sh does, and ROLLOUT_FLAGS if set.
#   init                       founds the cluster, once every host is started
#   healthy                    waits until status finds no problem
#   rest:SECONDS               does nothing
#   forward, back, commit      the whole rollout
#   forward-wave, back-wave    its first wave alone
# The driver halts when a fault outlasts its patience, and the runbook then says to run it again.
set -eu
[ $# -ge 1 ] || { echo "usage: $0 STEP..." >&2; exit 2; }
export AFLOAT_CLUSTER=$CLUSTER
afloat=$BIN/afloat
log=$RESULTS/rollout.log
read -ra flags <<<"--limit 200 --start-timeout 10m --patience 2m ${ROLLOUT_FLAGS:-}"

healthy() {
	until "$afloat" status --json 2>/dev/null | jq -es '.[0].healthy' >/dev/null; do sleep 1; done
}

# one_wave ends the driver during the soak that follows the first wave, unless that was also the last.
one_wave() {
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
	init) "$afloat" init --patience 10m --token "$("$afloat" init --dry-run --patience 10m | sed -n 's/^token: //p')" ;;
	healthy) healthy ;;
	rest:*) sleep "${1#rest:}" ;;
	forward | back) "$afloat" rollout "$1" "${flags[@]}" ;;
	forward-wave | back-wave) one_wave "${1%-wave}" ;;
	commit) "$afloat" rollout commit --yes ;;
	*) echo "$0: no step $1" && exit 2 ;;
	esac
}

for step in "$@"; do
	began=$(date +%s) runs=1
	echo "== $step" >>"$log"
	until take "$step" >>"$log" 2>&1; do
		((++runs <= 20)) || { echo "$0: $step failed 20 times; see $log" >&2; exit 1; }
		sleep 3
	done
	printf '%s\t%s\t%s\t%s\n' "$step" "$began" "$(date +%s)" "$runs" | tee -a "$RESULTS/steps.tsv"
done
