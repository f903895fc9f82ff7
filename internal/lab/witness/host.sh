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
store=$disk/store release=()
mkdir -p "$disk" "$spare" "$logs"

# frozen runs a command while the host stands still.
frozen() {
	local pid
	pid=$(cat "$spare/host.pid")
	kill -STOP "$pid" || true
	"$@" || true
	kill -CONT "$pid" || true
}

return_volume() { mv "$store" "$disk/beneath" && mv "$disk/volume" "$store"; }

# roll_back takes the stopped store back with the given program, and makes the next start one of v1.
roll_back() {
	{ echo "$1:" && "$bin/$1" store rollback --allow-stale --data "$store" --runtime-dir "$runtime"; } >>"$logs/rollbacks" 2>&1
	release=(--start v1)
}

# take_back is roll_back without the flag. It fails unless the program succeeds and leaves no replica stale.
take_back() {
	{ echo "$1:" && "$bin/$1" store rollback --data "$store" --runtime-dir "$runtime"; } >>"$logs/rollbacks" 2>&1
	"$bin/$1" store inspect --data "$store" --runtime-dir "$runtime" >"$logs/inspected"
	if grep -i stale "$logs/inspected"; then return 1; fi
	release=(--start v1)
}

contents() { find "$store" -type f -exec cksum {} + | sort; }

for action; do
	echo "$(date +%s%N) $action" >>"$logs/actions"
	case $action in
	start)
		"$bin/afloat-v1" supervise --release v1="$bin/afloat-v1" --release v2="$bin/afloat" \
			--state "$disk/release" --pidfile "$spare/host.pid" "${release[@]}" -- \
			host --cluster "$cluster" --id "$id" --data "$store" --runtime-dir "$runtime" \
			--insecure --keep-log 256KiB ${HOST_FLAGS-} >>"$logs/host.log" 2>&1 </dev/null &
		echo $! >"$spare/supervisor.pid"
		;;
	kill)
		pid=$(cat "$spare/host.pid")
		kill -KILL "$(cat "$spare/supervisor.pid")" "$pid" || true
		for _ in {1..100}; do grep -qs '^State:.[^Z]' "/proc/$pid"/task/*/status || break; sleep 0.02; done
		;;
	reboot) rm -rf "$runtime" ;;
	wipe) rm -rf "${disk:?}/store" ;;
	copy) # as a snapshot of the volume would: the host stands still meanwhile
		rm -rf "${spare:?}/old"
		frozen cp -a "$disk" "$spare/old"
		;;
	stutter) # stand still for times on both sides of those after which peers suspect a host, and elect
		for seconds in 0.05 0.12 0.2 0.4 1.1; do frozen sleep "$seconds" && sleep 0.5; done
		;;
	flap) # stand still again and again, for ever longer, and run only just enough between to be heard
		for seconds in 0.15{,,,,,,,,,,,} 0.8{,,,} 1.3{,,}; do frozen sleep "$seconds" && sleep 0.05; done
		;;
	unmount) rm -rf "${disk:?}/beneath" && mv "$store" "$disk/volume" && mkdir "$store" ;; # of a stopped host
	remount) frozen return_volume ;;
	twin) # a start that follows runs a copy of the store, with a runtime folder of its own, as another machine would
		rm -rf "${disk:?}/twin" "$runtime-twin"
		cp -a "$store" "$disk/twin"
		store=$disk/twin runtime=$runtime-twin
		;;
	fill) # DISK must be a file system of its own
		fallocate -l "$(df --output=avail -B 1 "$disk" | tail -n 1)" "$disk/filler" || true
		for size in 1M 4K 1; do dd if=/dev/zero of="$disk/filler-$size" bs=$size count=8192 conv=fsync status=none || true; done 2>/dev/null
		df -B 1 "$disk" | tail -n 1 >>"$logs/fills"
		;;
	free) rm -f "$disk"/filler* && sync -f "$disk" ;;
	old-rollback) roll_back afloat-v1 ;;
	new-rollback) roll_back afloat ;;
	old-take-back) take_back afloat-v1 ;;
	new-take-back) take_back afloat ;;
	old-refusal) # the old program must refuse to go back, and change nothing
		before=$(contents)
		if "$bin/afloat-v1" store rollback --data "$store" --runtime-dir "$runtime" >>"$logs/rollbacks" 2>&1; then exit 1; fi
		[ "$before" = "$(contents)" ]
		;;
	together) sleep "$((4000 - $(date +%s%3N) % 4000))e-3" ;; # until a moment that all machines' clocks agree on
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
