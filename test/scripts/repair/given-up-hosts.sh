#!/bin/bash
# A group is recovered without hosts 5 and 6, repaired as status advises, and later moved off its survivor. Then hosts 5 and 6
# are started. They meet no replica of the new history, and reach the directory, which says that they hold nothing.
# Right: they do not start, or they answer nothing from the history that was given up.
. "$(dirname "$0")/lib.sh"
up --hosts 6 --groups 2 --replicas 3 --zones 3 --release v2
[ "$(cli 1 -c SET a old)" = OK ] || unready "the first write" # key a is in group 2, on hosts 4, 5 and 6
crash 5 6
await 20 '.groups.leaderless == 1' || unready "group 2 still has a leader"
sleep 2
"$AFLOAT" group recover --group 2 --dead 5,6 --yes > /dev/null || unready "recover"
"$AFLOAT" repair --yes > /dev/null || unready "repair"
"$AFLOAT" host remove --host 4 > /dev/null || unready "remove host 4"
[ "$(cli 1 -c SET a new)" = OK ] || unready "the second write"

start 5
start 6
sleep 12
read=$(cli 5 -c GET a 2>&1)
written=$(cli 5 -c SET a newest 2>&1)
now=$(cli 1 -c GET a)
health=$("$AFLOAT" status 2> /dev/null | head -n 1)
[ "$read" != old ] || bug "host 5 answers 'old' after 'new' was acknowledged. A write there is answered $written, and host 1 then reads '$now'. Status: $health"
[ "$written" != OK ] || [ "$now" = newest ] || bug "a write that host 5 acknowledged is lost. Status: $health"
