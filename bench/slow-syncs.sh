#!/bin/sh
# slow-syncs.sh PROGRAM builds the benchmark with a sleep of 1 ms after each of this checkout's syncs. Run that with -dir /dev/shm.
set -eu
program=$(realpath "$1") scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$(dirname "$0")/.."
sleep='; syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(\&syncTime)), 0, 0)'
sed "s/RawSyscall6(unix.SYS_FDATASYNC.*/&$sleep/; \$a var syncTime = syscall.Timespec{Nsec: 1e6}" disk/save_linux.go >"$scratch/save.go"
sed "s/RawSyscall(number.*/&$sleep/; s/_ \"unsafe\"/\"unsafe\"/" disk/blocking_linux.go >"$scratch/blocking.go"
grep -q NANOSLEEP "$scratch/save.go"
grep -q NANOSLEEP "$scratch/blocking.go"
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$PWD/disk/save_linux.go" "$scratch/save.go" "$PWD/disk/blocking_linux.go" "$scratch/blocking.go" >"$scratch/overlay.json"
GOFLAGS="${GOFLAGS:-} -overlay=$scratch/overlay.json" make -C bench build PROGRAM="$program"
