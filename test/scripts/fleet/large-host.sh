#!/bin/bash
# Times a full host forward, back and forward again under load, on one core, 4 GiB of memory and 8 GiB of disk. It needs root, and takes BIN as one-machine.sh does.
# The other four hosts of its cell have no such limits. They need 30 GB of disk in FOLDER and 20 GB of memory, unless VALUES_MB is less than 2750.
# With HOSTS=3 the cell has three, which need 20 GB and 12 GB. The host under test holds and appends as much.
set -eu
[ $# -eq 1 ] || { echo "usage: BIN=FOLDER [BASE_PORT=10000] [HOSTS=5] $0 NEW_FOLDER" >&2; exit 2; }
mkdir "$1"
top=$(realpath "$1") hosts=${HOSTS:-5}
BIN=$(realpath "$BIN")
export BIN CLUSTER=$top/fleet-$$.json HOSTS_PER_GENERATOR=5 REST_SECONDS=12
cd "$(dirname "$0")"

on() { STORES=$top/stores/$1 RESULTS=$top/results/$1 ./main-job.sh "${@:2}"; }

if [ -d /sys/fs/cgroup/memory ]; then
	cgroup=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/afloat-$$ limit=memory.limit_in_bytes
else
	cgroup=/sys/fs/cgroup/afloat-$$ limit=memory.max
fi

finish() {
	for pid in "$top"/results/generator/*.pid; do [ ! -e "$pid" ] || [ -e "${pid%pid}exit" ] || kill -KILL "$(cat "$pid")"; done
	for machine in "$top"/results/*; do on "$(basename "$machine")" finish; done
	umount --lazy "$top/stores/host-1" || true
	rm -rf "$top/stores" "$top/disk"
	rmdir "$cgroup"
}
trap finish EXIT

mkdir -p "$cgroup" "$top/stores/host-1"
echo $((4 << 30)) >"$cgroup/$limit"
truncate -s 8G "$top/disk"
mkfs.ext4 -q -m0 "$top/disk"
mount -o loop,discard "$top/disk" "$top/stores/host-1"
losetup --direct-io=on "$(findmnt -no SOURCE "$top/stores/host-1")" # or the page cache of the image would add to the host's memory

# shellcheck disable=SC2046 # each address is a word
./cluster-file.sh large 33 $(yes 127.0.0.1 | head -n "$hosts") >"$CLUSTER"
(
	self=$BASHPID
	echo $self >"$cgroup/cgroup.procs"
	taskset -cp "$(taskset -cp $self | grep -o '[0-9]*$')" $self >/dev/null
	on host-1 start 1
)
for id in $(seq 2 "$hosts"); do on "host-$id" start "$id"; done
on operator found
on generator fill 1
on generator traffic fleet
RESULTS=$top/results/operator ./drive.sh healthy wait:rest:15 >/dev/null # The full host is the last to finish the fill.
for step in forward back forward; do
	echo "stored: $(du -sm "$top/stores/host-1" | cut -f1) MiB"
	ROLLOUT_FLAGS="--hosts 1" RESULTS=$top/results/operator timeout "${STAGE_SECONDS:-1500}" ./drive.sh $step wait:rest:5 |
		awk '$1 !~ /^wait/ { print $1 ": " $3 - $2 " s, in " $4 " run(s)" }'
done
on generator read-back
