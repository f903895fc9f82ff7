#!/bin/bash
# A group is recovered without hosts 5 and 6, repaired as status advises, and later moved off its survivor. Then hosts 5 and 6
# are started. They meet no replica of the new history, and must still answer nothing from the old one.
#
#   scripts/fleet/given-up-hosts.sh CHECKOUT     after `make build`; it needs jq and redis-cli, and takes 20 s
#
# Exit status: 0 if the behaviour is right, 1 if it is wrong, 2 if the fleet could not be set up.
# Hosts listen on loopback, from PORT to PORT+300.
AFLOAT=$(cd "${1:?give the checkout}" && pwd)/bin/afloat PORT=${PORT:-25000}
[ -x "$AFLOAT" ] || { echo "run make build first"; exit 2; }
WORK=$(mktemp -d) || exit 2
DIR=$WORK/fleet
export AFLOAT_CLUSTER=$DIR/cluster.json
trap '"$AFLOAT" local down --dir "$DIR" --timeout 60s > /dev/null 2>&1; rm -rf "$WORK"' EXIT

wrong() { echo "WRONG: $*"; exit 1; }
must() { "$AFLOAT" "$@" > /dev/null || { echo "could not set up: afloat $*"; exit 2; }; }
cli() { timeout 10 redis-cli -c -p $((PORT + $1)) "${@:2}" 2>&1; }
set_key() { [ "$(cli 1 SET a "$1")" = OK ] || { echo "could not set up: SET a $1"; exit 2; }; }

must local up --dir "$DIR" --base-port "$PORT" --timeout 60s --hosts 6 --groups 2 --replicas 3 --zones 3 --release v2
set_key old # the key is in group 2, on hosts 4, 5 and 6
kill -9 "$(cat "$DIR/host-5.pid")" "$(cat "$DIR/host-6.pid")"
for _ in $(seq 100); do
  "$AFLOAT" status --json 2> /dev/null | jq -e '.groups.leaderless == 1' > /dev/null && break
  sleep 0.2
done
sleep 2
must group recover --group 2 --dead 5,6 --yes
must repair --yes
must host remove --host 4
set_key new

must local start --dir "$DIR" --timeout 60s --host 5
must local start --dir "$DIR" --timeout 60s --host 6
sleep 12
read=$(cli 5 GET a)
written=$(cli 5 SET a newest)
now=$(cli 1 GET a)
[ "$read" != old ] || wrong "host 5 answers 'old' after 'new' was acknowledged"
[ "$written" != OK ] || [ "$now" = newest ] || wrong "a write that host 5 acknowledged is lost"
"$AFLOAT" status > /dev/null 2>&1 && wrong "status is healthy, though hosts 5 and 6 hold the old history"
echo "host 5 reads '$read', and answers a write with '$written'"
