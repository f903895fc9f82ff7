#!/bin/bash
# Checks a build against PROMISES.md and ADDED.md. See README.md.
#
#   [SEED=n] run.sh CHECKOUT OUTDIR [stage...]
#
# Exit status: 0 if nothing is broken, 1 if a promise is, 2 if the rig could not judge.
set -u
[ $# -ge 2 ] || { echo "usage: [SEED=n] $0 CHECKOUT OUTDIR [stage...]" >&2; exit 2; }
[ "$(id -u)" = 0 ] || { echo "$0: needs root, for namespaces and loop devices" >&2; exit 2; }
here=$(dirname "$(realpath "$0")") bin=$(realpath -m "$1/bin") out=$(realpath -m "$2")
shift 2
for tool in "$bin/afloat" "$bin/afloat-v1" go ip tc nft unshare nsenter setpriv prlimit mkfs.ext4 chattr fallocate /usr/bin/python3; do
	command -v "$tool" >/dev/null || { echo "$0: $tool is missing" >&2; exit 2; }
done
mkdir -p "$out" && (cd "$here" && GOWORK=off go build -buildvcs=false -o "$out/rig" .) || exit 2
stages=$("$out/rig" list "$@") || exit 2

# Beside the programs that ship there are the ledger's two, and the new release with a fault that is laid over its source.
mkdir -p "$out/bin" && cp "$bin/afloat" "$bin/afloat-v1" "$out/bin" || exit 2
printf '{"Replace": {"cmd/afloat/faults_none.go": "%s"}}' "$here/testdata/planted.go" >"$out/bin/overlay.json"
build() { CGO_ENABLED=0 go build -C "$bin/.." -buildvcs=false -o "$out/bin/$1" "${@:2}"; }
build afloat-planted -overlay "$out/bin/overlay.json" ./cmd/afloat &&
	build ledger-v1 -tags ledger_v1 ./examples/ledger && build ledger-v2 ./examples/ledger || exit 2

# A stage's processes, mounts, loop devices and networks end with its namespaces. Only its cgroups need removing.
tag=check-$(od -An -N3 -tx1 /dev/urandom | tr -d ' ') child=
clean_up() {
	[ -z "$child" ] || { kill -KILL "$child" && wait "$child"; } 2>/dev/null
	for group in /sys/fs/cgroup/{,cpu/,blkio/}"$tag"-*; do
		for _ in {1..100}; do [ -d "$group" ] && ! rmdir "$group" 2>/dev/null && sleep 0.1 || break; done
	done
}
trap clean_up EXIT
trap 'exit 2' INT TERM HUP

for stage in $stages; do
	rm -rf "${out:?}/$stage" && mkdir "$out/$stage" || exit 2
	# The shell is the namespace's first process, and reaps orphans.
	setpriv --pdeathsig KILL unshare --net --mount --pid --fork --mount-proc --kill-child \
		bash -c '"$@"; exit $?' - "$out/rig" stage "$stage" "$out/bin" "$out/$stage" "$tag" "${SEED:-1}" &
	child=$!
	wait "$child"
	child=
	clean_up
done
# shellcheck disable=SC2086
"$out/rig" table "$here" "$out" $stages | tee "$out/result.txt"
exit "${PIPESTATUS[0]}"
