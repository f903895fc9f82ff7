#!/bin/bash
# `rollout restart` catches a faulty file on host 1, and says to start the former build again. The operator puts the
# former file back and runs `rollout restart`, which must return host 1 to it (764). CONTROL=1 restarts host 1 by hand.
. "$(dirname "$0")/lib.sh"
faulty_build rare
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-rare; cp "$NEW" "$PROGRAM" # The faulty build takes its fault from this name.
RELEASES=(--release "v2=$PROGRAM")
fleet 3 3 8
(i=0; while [ -d "$W" ]; do i=$((i + 1)); redis 2 SET "{gone}$i" 1; redis 2 DEL "{gone}$i"; sleep 0.05; done >/dev/null) & deleting=$!
replace_file "$BAD" "$PROGRAM"
run rollout restart --yes && setup_failed "the faulty build was not caught"
kill $deleting
[ "$(report 1 | jq .trust.caught)" = true ] || setup_failed "host 1 has not caught the build"
replace_file "$NEW" "$PROGRAM"
if [ "$CONTROL" = 0 ]; then run rollout restart --yes; else stop_host 1; start_host 1; fi
healthy 10 || { trust 1; echo "BUG: host 1 stays on the faulty build"; exit 1; }
echo "ok: the fleet is healthy"
