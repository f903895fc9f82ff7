# Shared by the scripts of this folder, which take a checkout as $1, after `make build` or with BIN set.
# Exit status: 0 if the behaviour is right, 1 if the bug shows, 2 if the fleet could not be set up.
# PORT is the base port. Hosts listen on loopback, up to PORT+300.
CHECKOUT=$(cd "${1:?give the checkout}" && pwd)
BIN=${BIN:-$CHECKOUT/bin}
AFLOAT=$BIN/afloat PORT=${PORT:-25000}
[ -x "$AFLOAT" ] && [ -x "$BIN/afloat-v1" ] || { echo "run make build first"; exit 2; }
WORK=$(mktemp -d) || exit 2
DIR=$WORK/fleet
export AFLOAT_CLUSTER=$DIR/cluster.json

bug() { echo "BUG: $*"; exit 1; }
unready() { echo "could not set up: $*"; exit 2; }
up() { "$AFLOAT" local up --dir "$DIR" --base-port "$PORT" --timeout 60s "$@" > /dev/null || unready "local up"; }
start() { "$AFLOAT" local start --dir "$DIR" --timeout 60s --host "$@" > /dev/null; }
stop() { "$AFLOAT" local stop --dir "$DIR" --timeout 60s --host "$1" > /dev/null; }
pid() { cat "$DIR/host-$1.pid"; }
crash() { for h in "$@"; do kill -9 "$(pid "$h")"; done; sleep 0.3; }
cli() { timeout 10 redis-cli --user no-resend -a any --no-auth-warning -p $((PORT + $1)) "${@:2}"; }
# await SECONDS JQ-CONDITION waits until the status meets the condition.
await() {
  local end=$((SECONDS + $1))
  until "$AFLOAT" status --json 2> /dev/null | jq -en "input | $2" &> /dev/null; do # jq 1.6 would take no input for success
    [ $SECONDS -lt $end ] || return 1
    sleep 0.2
  done
}
finish() { :; } # a script may replace this
cleanup() {
  finish
  for job in $(jobs -p); do kill "$job" 2> /dev/null; done
  wait 2> /dev/null
  "$AFLOAT" local down --dir "$DIR" --timeout 60s > /dev/null 2>&1
  for mounted in "$DIR"/host-*/; do mountpoint -q "$mounted" && umount "$mounted"; done
  rm -rf "$WORK"
}
trap cleanup EXIT
