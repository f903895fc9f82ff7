#!/bin/bash
# Runs one host for the independent check, and does to its disk what a fault needs.
#
#   host.sh BIN CLUSTER_FILE ID DISK SPARE LOGS ACTION...
#
# DISK is the folder that loses power. SPARE, which must not, holds an old copy of
# the disk. The runtime folder is in /dev/shm, until the action reboot removes it. Actions are done in order.
# HOST_FLAGS=--trust-disk turns off the defence against old disks, to show that the check notices.
set -eu
bin=$1 cluster=$2 id=$3 disk=$4 spare=$5 logs=$6
shift 6
runtime=/dev/shm/afloat-witness-$(realpath -m "$spare" | cksum | cut -d " " -f 1)
mkdir -p "$disk" "$spare" "$logs"

for action; do
	echo "$(date +%s%N) $action" >>"$logs/actions"
	case $action in
	start)
		"$bin/afloat-v1" supervise --release v1="$bin/afloat-v1" --release v2="$bin/afloat" \
			--state "$disk/release" --pidfile "$spare/host.pid" -- \
			host --cluster "$cluster" --id "$id" --data "$disk/store" --runtime-dir "$runtime" \
			--insecure --keep-log 256KiB ${HOST_FLAGS-} >>"$logs/host.log" 2>&1 </dev/null &
		echo $! >"$spare/supervisor.pid"
		;;
	kill) kill -KILL "$(cat "$spare/supervisor.pid")" "$(cat "$spare/host.pid")" || true ;;
	reboot) rm -rf "$runtime" ;;
	wipe) rm -rf "${disk:?}/store" ;;
	copy) # as a snapshot of the volume would: the host stands still meanwhile
		pid=$(cat "$spare/host.pid")
		rm -rf "${spare:?}/old"
		kill -STOP "$pid" || true
		cp -a "$disk" "$spare/old" || true
		kill -CONT "$pid" || true
		;;
	aim) # order a switch, and freeze the host in it: odd hosts before STORE is replaced, even ones just after
		files=(STORE STORE.tmp)
		rm -f "$spare/sprung"
		{
			"$bin/ambush" "$disk/store" "${files[id % 2]}" "$(cat "$spare/host.pid")" \
				"$bin/afloat" storage migrate --cluster "$cluster" --host "$id" --to && touch "$spare/sprung"
		} >>"$logs/ambushes" 2>&1 </dev/null &
		;;
	await) for _ in {1..150}; do [ -e "$spare/sprung" ] || sleep 0.1; done ;;
	restore)
		find "$disk" -mindepth 1 -delete
		cp -a "$spare/old/." "$disk"
		sync -f "$disk"
		;;
	*) echo "host.sh: no action $action" >&2 && exit 2 ;;
	esac
done
