#!/bin/bash
# The main job in stages, the same for any size of fleet: 2.5 GB and 250 client writes a second for each
# host, given one load generator for every 30 hosts. It takes the variables that host.sh does.
# Run the stages in this order, each on the machines that it names:
#   start ID     each host's; and again whenever that machine has lost power
#   watch        the operator's: samples every host from now on, and founds the cluster
#   fill NAME    each generator's, under a name of its own. Cap the hosts' disks after this.
#   traffic      each generator's
#   forward      the operator's, as are the next two. Cut machines' power during all three.
#   back         the canary and the rest of its zone go back, and forward again
#   commit
#   read-back    each generator's: fails if any answer of the whole run was wrong, or a request failed
#   usage        the operator's: ends the sampling, and prints what the hosts used
set -eu
[ $# -ge 1 ] || { echo "usage: $0 STAGE" >&2; exit 2; }
cd "$(dirname "$0")"

# With the default floor, a host on one busy core took 193 s. This one all but fills a disk of 100 MiB/s.
export HOST_FLAGS="--keep-log 30MiB --pacing-floor 48MiB"

case $1 in
start)
	./host.sh "$2" reboot start
	address=$(jq -r --argjson id "$2" '.hosts[] | select(.id == $id).client' "$CLUSTER")
	./stalls.py "$STORES" "$address" >>"$RESULTS/stalls" 2>&1 &
	;;
watch)
	./usage.py sample "$CLUSTER" 10 >>"$RESULTS/samples.jsonl" 2>"$RESULTS/sample.log" &
	echo $! >"$RESULTS/sample.pid"
	./drive.sh init healthy
	;;
fill) # Values that are overwritten stay in the log, so each host stores more than its memory holds.
	./load.sh ballast first 2900 --name "$2"
	./load.sh await first
	./load.sh stop first
	./load.sh ballast ballast 6900 --name "$2"
	./load.sh await ballast
	;;
traffic)
	./load.sh traffic traffic 7500 --watch-every 5s
	./load.sh await traffic
	;;
forward) ./drive.sh rest:40 forward rest:20 ;;
back) ./drive.sh back-wave back-wave forward ;;
commit) ./drive.sh commit rest:20 ;;
read-back)
	failed=0
	./load.sh stop traffic || failed=1
	./load.sh stop ballast || failed=1
	exit $failed
	;;
usage)
	kill "$(cat "$RESULTS/sample.pid")"
	./usage.py table "$RESULTS/samples.jsonl" "$RESULTS/steps.tsv"
	;;
*) echo "$0: no stage $1" >&2 && exit 2 ;;
esac
