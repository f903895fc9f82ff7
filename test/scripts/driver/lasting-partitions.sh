#!/bin/bash
# Two cells under checked load. In each round some links are cut for good, one way or both, between hosts or from the operator, before or while
# drivers run forward and back. At the end `back` and `commit` race under such cuts. Right: every command ends, no answer is wrong, no host is restarted
# unless one of its peers reaches all the others, no level rises before the commit, and once the links are mended the same command succeeds.
. "$(dirname "$0")/lib.sh"
R=${R:-3}
up $((2 * R)) 12 $R
"$AFLOAT" bench --rate 200 --for 20m --quiet --watch=false --request-timeout 2m > bench.out 2>&1 &
bench=$!
cell() { echo $((($1 - 1) / R)); }
declare -A CUT
impair() {
  for _ in $(seq $((1 + RANDOM % R))); do
    local a=$((1 + RANDOM % HOSTS)) b=$((1 + RANDOM % HOSTS))
    ((RANDOM % 4)) && b=$(($(cell $a) * R + 1 + RANDOM % R))
    case $((RANDOM % 8)) in
      0 | 1 | 2) [ $a = $b ] || { cut $a $b; CUT[$a-$b]=1 CUT[$b-$a]=1; echo -n "$a-$b "; } ;;
      3 | 4) [ $a = $b ] || { block $a $b 25100; echo -n "$a>$b "; } ;;
      5) block 0 $a 25200; echo -n "operator>$a " ;;
      6) for b in $(seq $R); do block $a $b 25200; done; echo -n "$a>directory " ;;
      7) for b in $(seq $HOSTS); do [ $a = $b ] || { cut $a $b; CUT[$a-$b]=1 CUT[$b-$a]=1; }; done; echo -n "$a-all " ;;
    esac
  done
}
spare() { # some peer of host $1 reaches all the others
  local first=$(($(cell $1) * R + 1)) l o
  for l in $(seq $first $((first + R - 1))); do
    [ $l != $1 ] || continue
    local missed=0
    for o in $(seq $first $((first + R - 1))); do [ $o = $1 ] || [ -z "${CUT[$l-$o]}" ] || missed=$((missed + 1)); done
    [ $missed -gt $2 ] || return 0
  done
  return 1
}
drive() { timeout 150 "$AFLOAT" rollout "$@" --patience 4s --start-timeout 8s; }
FORWARD="forward --to-release v2 --to-backend pebble"
end=$((SECONDS + ${FOR:-240})) way=$FORWARD
while [ $SECONDS -lt $end ]; do
  CUT=() early=$((RANDOM % 2))
  if ((early)); then impair > cuts; sleep 4; fi
  drive $way > step.out 2>&1 & driver=$!
  if ((!early)); then sleep $((RANDOM % 2)).$((RANDOM % 10)); impair > cuts; fi
  wait $driver; rc=$?
  say "${way%% *} early=$early $(< cuts)-> $rc: $(tail -n 1 step.out | head -c 260)"; cat step.out >> steps.out
  [ $rc != 124 ] || bug "the driver hangs"
  ((!early)) || for h in $(grep restarting step.out | grep -oE 'host [0-9]+' | tr -dc '0-9\n'); do
    spare $h $([ "$way" = back ] && echo $((R / 2 - 1)) || echo 0) || bug "host $h was restarted, though its peers could not do without it"
  done
  heal
  "$AFLOAT" rollout $way --timeout 90s > step.out 2>&1 || bug "with the links mended: $(tail -n 2 step.out)"
  await 30 '.healthy and .reversible and all(.hosts[]; .replicas.draining | not)' || { "$AFLOAT" status; bug "not healthy, or a host is left drained"; }
  [ "$way" = back ] && way=$FORWARD || way=back
done
"$AFLOAT" rollout $FORWARD > step.out 2>&1 || bug "forward: $(tail -n 2 step.out)"
drive back > back.out 2>&1 & back=$!
timeout 150 "$AFLOAT" rollout commit --yes --patience 4s > commit.out 2>&1 & commit=$!
impair; wait $back; a=$?; wait $commit; b=$?
say "back -> $a: $(tail -n 1 back.out); commit -> $b: $(tail -n 1 commit.out)"
[ $a != 0 ] || [ $b != 0 ] || bug "back and commit have both succeeded"
heal; sleep 3
kill -INT $bench; wait $bench; rc=$?
cat bench.out
! grep -l -E '^panic|^fatal error' log-* || bug "a host crashed"
[ $rc = 0 ] || bug "bench failed"
