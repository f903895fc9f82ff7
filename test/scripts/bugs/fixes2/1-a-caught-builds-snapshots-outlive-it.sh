#!/bin/bash
# `rollout restart` catches a faulty file on host 1. All hosts then crash, start on that file, and rightly wait. The operator puts the
# former program back, as status advises. Meanwhile the caught build has stored snapshots of its own state, and the former program
# serves them: deleted keys are back on every host, and status is healthy (13, 15, 134).
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1 puts the former file back before the hosts start. FORMER may name another former program, such as that of 0.1.0.
. test/scripts/bugs/trust/lib.sh
FORMER=${FORMER:-$NEW}
faulty_build rare
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-rare; cp "$FORMER" "$PROGRAM" # The faulty build takes its fault from this name.
RELEASES=(--release "v2=$PROGRAM")
fleet 3 3 1
(i=0; while [ -d "$W" ]; do i=$((i + 1)); redis 2 SET "gone$i" 1; redis 2 DEL "gone$i"; sleep 0.05; done >/dev/null) & deleting=$!
for k in $(keys 20); do [ "$(redis 2 SET "$k" 1)$(redis 2 DEL "$k")$(redis 2 GET "$k")" = OK1 ] || setup_failed "$k was not deleted"; done
head -c 500000 /dev/urandom >"$W/value"; redis 2 -r 6 -x SET big <"$W/value" >/dev/null # The log is now larger than the state.
replace_file "$BAD" "$PROGRAM"
run rollout restart --yes && setup_failed "the faulty build was not caught"
[ "$(report 1 | jq .trust.caught)" = true ] || setup_failed "host 1 has not caught the build"
for n in 1 2 3; do crash_host $n; done
kill $deleting
snapshots_of() { find "$W/host-$1" -name '1-*.blob' | wc -l; }
echo "snapshots at the crash: $(snapshots_of 2) on host 2, $(snapshots_of 3) on host 3"
[ "$CONTROL" = 1 ] && replace_file "$FORMER" "$PROGRAM"
for n in 1 2 3; do start_host $n; done
both() { [ "$(snapshots_of 2)" -gt 0 ] && [ "$(snapshots_of 3)" -gt 0 ]; }
began=$SECONDS; within 80 both; echo "after $((SECONDS - began)) s: $(snapshots_of 2) and $(snapshots_of 3)"; sleep 2; trust 1 2 3
replace_file "$FORMER" "$PROGRAM"
for n in 2 3 1; do stop_host $n; start_host $n; done
healthy 60; health; trust 1 2 3
wrong=$( (for k in $(keys 20); do redis 2 GET "$k" & done; wait) | grep -cx 1)
if [ "$wrong" -gt 0 ]; then echo "BUG: the former build serves the caught build's state; $wrong of 20 deleted keys are back"; exit 1; fi
echo "ok: no answer is wrong"
