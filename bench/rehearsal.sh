#!/bin/bash
# Measures the p99 of writes at rest and beside rehearsals, by turns. The rehearsals are a commit's, one after another, so each copies its groups anew.
# The fleet has five hosts and 16 groups, of which half are forked. Every answer is checked. It needs jq.
#
# Usage: [RATE=5000] [KEYS=200000] [FOR=5] rehearsal.sh CHECKOUT [PAIRS]
#
# Each key has 1 KiB. Stores are made under $TMPDIR, with real syncs.
set -euo pipefail
afloat=$(realpath "$1")/bin/afloat pairs=${2:-3} seconds=${FOR:-5} work=$(mktemp -d)
export AFLOAT_CLUSTER=$work/fleet/cluster.json
trap '"$afloat" local down --dir "$work/fleet" >/dev/null; rm -rf "$work"' EXIT

load() { "$afloat" bench --quiet --json --watch=false --name rehearsal --sizes 1KiB --keys "${KEYS:-200000}" --rate "${RATE:-5000}" "$@"; }
p99() { load --for "${seconds}s" | jq -r '.phases[0].writes.p99_ms'; }

"$afloat" local up --dir "$work/fleet" --hosts 5 --groups 16 --release v1 --base-port 0 >/dev/null
"$afloat" rollout forward --soak 0s >/dev/null
load --preload --for 3s >/dev/null
for _ in $(seq "$pairs"); do
	rest=$(p99)
	p99 >"$work/beside" &
	: >"$work/reports"
	while kill -0 $! 2>/dev/null; do "$afloat" rollout rehearse >>"$work/reports"; done
	wait $!
	echo "p99 at rest $rest ms, and $(cat "$work/beside") ms beside $(grep -c ^Rehearsed "$work/reports") rehearsals"
done
