#!/bin/bash
# Three hosts have moved to Pebble on a second volume (migrate --into), and write to their flat mirrors on the first.
# The machines go down, and the second volumes come back from an earlier snapshot. Every flat mirror still has every write.
# The fleet must not serve the old count, nor delete the mirrors. What status advises must bring the right count back.
. "$(dirname "$0")/lib.sh"
fail() { echo "$*"; "$NEW" status; exit 1; }
redis() { timeout 5 redis-cli --user no-resend -a any --no-auth-warning -c -p $((PORT + 1)) "$@" 2> /dev/null; }
add() { for _ in $(seq "$1"); do reply=$(redis INCR count); [[ $reply =~ ^[0-9]+$ ]] || return; acknowledged=$reply; done; }
each() { for i in 1 2 3; do "$1" $i "$2"; done; }

cluster 3 2
each start "$NEW"
found || fail "no fleet"
for i in 1 2 3; do "$NEW" storage migrate --host $i --to pebble --into "$WORK/second$i" > /dev/null || fail "no migration"; done
healthy && add 20 || fail "no writes"

kill -STOP "${PID[@]}" # a snapshot of each second volume
for i in 1 2 3; do cp -a "$WORK/second$i" "$WORK/snapshot$i"; done
kill -CONT "${PID[@]}"
healthy && add 100 && sleep 2 || fail "too few writes"

each stop KILL; rm -rf "${RUN:?}"/*
for i in 1 2 3; do rm -rf "$WORK/second$i"; mv "$WORK/snapshot$i" "$WORK/second$i"; done
each start "$NEW"
for _ in $(seq 5); do
  count=$(redis GET count)
  [[ $count =~ ^[0-9]+$ ]] && fail "the count was acknowledged at $acknowledged, and reads $count"
  sleep .2
done
"$NEW" status | grep -q 'store export --kept' || fail "status does not name the newer copies"

each stop TERM
for i in 1 2 3; do
  "$NEW" store export --kept --data "$WORK/h$i/store" --out "$WORK/backup$i" > /dev/null || fail "host $i has not kept its mirror"
  mv "$WORK/h$i/store" "$WORK/h$i/old"
  restored=${restored:-$("$NEW" store new-cluster --in "$WORK/backup$i")}
  "$NEW" store import --cluster-id "$restored" --data "$WORK/h$i/store" --runtime-dir "$RUN" --host $i --in "$WORK/backup$i" > /dev/null || fail "no import"
done
each start "$NEW"
for _ in $(seq 50); do "$NEW" host accept --host 1,2,3 --yes > /dev/null 2>&1 && break; sleep .2; done
for group in 1000000 1 2; do "$NEW" group recover --group $group --yes > /dev/null; done
healthy || fail "the fleet does not come back"
count=$(redis GET count)
[ "$count" = "$acknowledged" ] || fail "the count was acknowledged at $acknowledged, and reads $count"
echo "the count is $count again"
