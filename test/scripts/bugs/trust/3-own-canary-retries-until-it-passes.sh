#!/bin/bash
# A faulty build, whose DEL keeps the key, replaces the program's file. Clients take and release one lock, by SET and DEL,
# so the canary's state is wrong for about half of the time. Its host sees that, but compares again until it has a lucky match.
# A build that was seen to differ must not be admitted (134, 769). CONTROL=1 brings the same build by `rollout forward`.
# A canary whose first comparisons all miss the difference is no case for this script, which then exits with 2. So is one that is quarantined.
. "$(dirname "$0")/lib.sh"
faulty_build rare
mkdir "$W/bin"; PROGRAM=$W/bin/afloat-rare; cp "$NEW" "$PROGRAM" # The faulty build takes its fault from this name.
RELEASES=(--release "v2=$PROGRAM" --release "bad=$BAD")
fleet 3 3 8
(while [ -d "$W" ]; do echo "SET lock 1"; sleep 0.02; echo "DEL lock"; sleep 0.03; done | redis-cli -p "$(client 3)" --user no-resend -a any --no-auth-warning >/dev/null 2>&1) &
(until "$NEW" status 2>&1 | grep "could not be compared" >"$W/seen"; do sleep 0.3; done) &
if [ "$CONTROL" = 0 ]; then
	replace_file "$BAD" "$PROGRAM"
	LIMIT=150 run rollout restart --yes
else
	run rollout forward --to-release bad --yes
fi
admitted() { [ "$(report 1 | jq .trust.admitted)" = true ]; }
[ -s "$W/seen" ] || within 2 test -s "$W/seen" || setup_failed "the canary was quarantined at once, or never seen to differ"
echo "status has said: $(sed 's/^ *//' "$W/seen" | head -n 1)"
within $((CONTROL == 0 ? 90 : 20)) admitted; sleep 6
trust 1 2 3; health
wrong=0
for k in $(keys 40); do
	[ "$(redis 3 SET "$k" 1)" = OK ] && [ "$(redis 3 DEL "$k")" = 1 ] && [ "$(redis 3 GET "$k")" = 1 ] && wrong=$((wrong + 1))
done
if [ $wrong -gt 0 ]; then echo "BUG: a build that was seen to differ has admitted itself; $wrong of 40 deleted keys are read again"; exit 1; fi
echo "ok: no answer is wrong"
