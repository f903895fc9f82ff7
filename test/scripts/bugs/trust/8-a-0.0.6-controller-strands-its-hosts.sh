#!/bin/bash
# The command of 0.0.6 rolls a sound fleet of 0.0.6 to this build. docs/internals/comparing.md says that each host then
# "proceeds as if by hand", so the rollout must finish (124, 417). OLD_BIN has the programs of 0.0.6.
# CONTROL=1 gives the same command to this build's program. GOAL names another program to roll to, such as that of 0.1.0.
. "$(dirname "$0")/lib.sh"
OLD=${OLD_BIN:-}/afloat; [ -x "$OLD" ] || setup_failed "set OLD_BIN"
RELEASES=(--release "old=$OLD" --release "new=${GOAL:-$NEW}"); SUPERVISOR=$OLD
cluster_file 3 3 8; for n in 1 2 3; do start_host $n; done; found_with "$OLD"
traffic 3 100
controller=$OLD; [ "$CONTROL" = 1 ] && controller=$NEW
NEW=$controller run rollout forward --to-release new --yes && healthy 20 && { echo "ok: the rollout has finished"; exit 0; }
for n in 1 2; do report $n | jq -c '{id, build, on_probation}'; done
echo "BUG: the rollout is stuck, and status says: $("$NEW" status 2>&1 | tail -n 1 | cut -c1-200)"; exit 1
