#!/bin/bash
# A faulty build replaces the program's file. `rollout restart` catches it at the canary, and says to run `group refill`.
# The operator does so. The build that was caught must not then lead and answer wrongly (134, 764).
# CONTROL=1 leaves the refill out.
. "$(dirname "$0")/lib.sh"
faulty_build rare
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-rare; cp "$NEW" "$PROGRAM" # The faulty build takes its fault from this name.
RELEASES=(--release "v2=$PROGRAM")
fleet 3 3 8
# Other commands go on throughout. The faulty one, DEL, is used only for a while.
traffic 2 150
(i=0; while [ -d "$W" ]; do i=$((i + 1)); redis 2 SET "{gone}$i" 1; redis 2 DEL "{gone}$i"; sleep 0.05; done >/dev/null) & deleting=$!
replace_file "$BAD" "$PROGRAM"
run rollout restart --yes && setup_failed "the faulty build was not caught"
kill $deleting
group=$(grep -o 'replicas differ: in group [0-9]*' "$W/last.out" | tail -n 1 | grep -o '[0-9]*$') || setup_failed "no difference was named"
[ "$CONTROL" = 0 ] && { run group refill --group "$group" --host 1 || setup_failed "the refill failed"; }
admitted() { [ "$(report 1 | jq .trust.admitted)" = true ]; }
within 100 admitted; sleep 6 # The host waits fifty times as long as its last comparison took.
trust 1; health
wrong=0
for k in $(keys 40); do
	[ "$(redis 2 SET "$k" 1)" = OK ] && [ "$(redis 2 DEL "$k")" = 1 ] && [ "$(redis 2 GET "$k")" = 1 ] && wrong=$((wrong + 1))
done
if [ $wrong -gt 0 ]; then echo "BUG: the build that was caught has admitted itself; $wrong of 40 deleted keys are read again"; exit 1; fi
echo "ok: no answer is wrong"
