#!/bin/bash
# Four cells of five, 120 groups and TLS, under checked load: forward, a repair in the mixed fleet, back, forward, commit, a new cell,
# a repair and a rebalance. Meanwhile one host at a time is killed or frozen, and drivers are killed. Right: no wrong answer, and every command ends.
. "$(dirname "$0")/lib.sh"
R=${R:-5} HOST_FLAGS="--keep-log 64KiB"
up $((${CELLS:-4} * R)) 120 $R
"$AFLOAT" bench --rate 1000 --for 20m --quiet --watch-every 3s --sizes 256:95,16KiB:5 --keys 10000 --preload > bench.out 2>&1 &
bench=$!
sleep 10
faults() {
  for _ in $(seq 900); do
    sleep 0.$((5 + RANDOM % 5))
    h=$((1 + RANDOM % HOSTS)); [ -e "calm" ] && continue
    p=$(cat "pid-$h" 2> /dev/null); [ "$(ps -o rgid= -p "${p:-0}" 2> /dev/null | tr -d ' ')" = $((40000 + h)) ] || continue
    if ((RANDOM % 2)); then echo "[$SECONDS] kill $h"; kill -9 "$p"; else echo "[$SECONDS] freeze $h"; kill -STOP "$p"; sleep $((RANDOM % 3)).5; kill -CONT "$p"; fi
  done >> faults.out 2>&1
}
faults & faulter=$!
step() { # the first run is killed, and the next ones may halt
  for _ in 1 2; do timeout -s KILL $((RANDOM % 2)).$((1 + RANDOM % 9)) "$AFLOAT" "$@"; done >> steps.out 2>&1
  for _ in $(seq 12); do
    timeout 240 "$AFLOAT" "$@" > step.out 2>&1; rc=$?
    cat step.out >> steps.out; say "$* -> $rc: $(tail -n 1 step.out | head -c 300)"
    [ $rc != 0 ] || return 0
    sleep 1
  done 2> /dev/null
  "$AFLOAT" status; bug "afloat $* does not succeed"
}
join() { "$AFLOAT" certs --dir certs --host "$1" --address 127.0.0.1 > /dev/null; start "$1" "$2"; await 60 "any(.hosts[]; .id == $1 and .release != null)"; sleep 1; step host accept --host "$1" --yes; }
step rollout forward --to-release v2 --to-backend pebble
power_off 7; join $((HOSTS + 2)) v2
step repair --dead 7 --yes
step rollout back
step rollout forward
step rollout commit --yes
for h in $(seq $((HOSTS + R + 1)) $((HOSTS + 2 * R))); do join "$h" v2; done
step rebalance --yes
power_off 2; sleep 3
step repair --dead 2 --yes
step rebalance --yes
touch calm; sleep 6; kill $faulter
await 90 .healthy || { "$AFLOAT" status; bug "the fleet does not become healthy"; }
for g in $(seq 120); do "$AFLOAT" group checksum --group "$g" > checksum.out 2>&1 || bug "group $g: $(cat checksum.out)"; done
kill -INT $bench; wait $bench; rc=$?
cat bench.out; wc -l faults.out
! grep -l -E '^panic|^fatal error' log-* || bug "a host crashed"
[ $rc = 0 ] || bug "bench failed"
