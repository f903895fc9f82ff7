#!/bin/bash
# Hosts have a runtime folder of their own, as deploy/afloat.service gives them. The new release crashes on all three, with their mirrors attached.
# The operator runs the runbook's command with the old program: `afloat store rollback --data DIR`.
# Right: it takes up the complete mirror, and the runbook's next step starts v1 with every write.
. "$(dirname "$0")/lib.sh"
up 3 2 3
"$AFLOAT" rollout forward --to-release v2 --to-backend flat > /dev/null || unready forward
for h in 1 2 3; do # In another folder, the witness is a file that can be deleted.
  mkdir "second-$h" && "$AFLOAT" storage migrate --host "$h" --to pebble --into "$WORK/second-$h" > /dev/null || unready migrate
done
[ "$(cli 1 -c SET a 1)" = OK ] && await 20 '.way_back.state == "open"' || unready "the way back is not open"
power_off 1 2 3
sleep 0.5
for h in 1 2 3; do
  rm "$WORK/second-$h"/WITNESS-* || unready witness # so that only the mark can vouch for the mirror
  "$BIN/afloat-v1" store rollback --data "$WORK/host-$h" > rollback.out 2>&1 || bug "the mirror is complete. The runbook's command says: $(< rollback.out)"
  echo v1 > "release-$h"
  start "$h"
done
await 60 '.healthy and all(.hosts[]; .release == "v1")' || bug "the fleet is not healthy on v1"
[ "$(cli 1 -c GET a)" = 1 ] || bug "a write was lost"
