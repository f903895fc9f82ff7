#!/bin/bash
# Three cells of five have gone forward. Then one host of the second cell is cut off for good, in the way that $2 names:
#   peers     from all other hosts, while the operator still reaches it (the default)
#   operator  from the operator, while it serves and leads
#   link      from one other host
#   dead      from everything: the control, which passes
# Right: `rollout back` may fail, but it takes back the two cells in which nothing is wrong, and that host's peers, as it does if that host is dead.
. "$(dirname "$0")/lib.sh"
up 15 30 5
"$AFLOAT" rollout forward --to-release v2 --to-backend pebble > /dev/null || unready forward
await 30 '.healthy and any(.hosts[]; .id == 6 and .replicas.leading > 0)' || unready "host 6 leads nothing"
case ${2:-peers} in
  peers) for h in $(seq 15); do [ "$h" = 6 ] || cut 6 "$h"; done ;;
  operator) block 0 6 25200 ;;
  link) cut 6 7 ;;
  dead) power_off 6 ;;
esac
sleep 4
for _ in 1 2; do timeout 200 "$AFLOAT" rollout back --patience 4s > back.out 2>&1; done
left=$("$AFLOAT" status --json 2> /dev/null | jq -c '[.hosts[] | select((.id < 6 or .id > 10) and .release != "v1") | {id, release, error}]')
[ "$left" = "[]" ] || bug "after two runs, hosts $left of the sound cells are not seen on v1. $(tail -n 1 back.out)"
left=$("$AFLOAT" status --json 2> /dev/null | jq -c '[.hosts[] | select(.id != 6 and .release != "v1") | {id, release, error}]')
[ "$left" = "[]" ] || bug "after two runs, hosts $left are not seen on v1, though their groups could spare them. $(tail -n 1 back.out)"
