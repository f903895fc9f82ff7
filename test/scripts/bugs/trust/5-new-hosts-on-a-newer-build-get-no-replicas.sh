#!/bin/bash
# Three hosts join a fleet of three. They have a later, sound build, as new machines do. `rebalance` must give them their share (417).
# CONTROL=1 gives them the fleet's build. FLEET and JOINERS name other programs.
. "$(dirname "$0")/lib.sh"
FLEET=${FLEET:-$NEW}
[ -n "${JOINERS:-}" ] || { sound_build next; JOINERS=$W/afloat-next; }
RELEASES=(--release "v2=$FLEET")
fleet 3 3 12
traffic 1 100
[ "$CONTROL" = 0 ] && RELEASES=(--release "v2=$JOINERS")
three_more
for _ in 1 2 3; do run rebalance --yes && { echo "ok: the fleet is balanced"; exit 0; }; sleep 10; done
trust 4 5 6; health
echo "BUG: the new hosts get no replicas until their build is admitted, and it is not admitted until they have replicas"; exit 1
