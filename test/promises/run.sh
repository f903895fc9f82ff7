#!/bin/bash
# Checks a build against PROMISES.md, ADDED.md and AT-93481c62.md. See README.md.
#
#   [SEED=n] [AT_ONCE=stages] [CORES=each] [MEMORY=GiB] run.sh CHECKOUT OUTDIR [stage...]
#
# Exit status: 0 if nothing is broken, 1 if a promise is, 2 if the rig could not judge.
set -u
[ $# -ge 2 ] || { echo "usage: [SEED=n] $0 CHECKOUT OUTDIR [stage...]" >&2; exit 2; }
[ "$(id -u)" = 0 ] || { echo "$0: needs root, for namespaces and loop devices" >&2; exit 2; }
here=$(dirname "$(realpath "$0")") bin=$(realpath -m "$1/bin") out=$(realpath -m "$2")
shift 2
for tool in "$bin/afloat" "$bin/afloat-v1" go ip tc nft unshare nsenter setpriv taskset prlimit mkfs.ext4 chattr fallocate fsfreeze /usr/bin/python3; do
	command -v "$tool" >/dev/null || { echo "$0: $tool is missing" >&2; exit 2; }
done
mkdir -p "$out" && (cd "$here" && GOWORK=off go build -buildvcs=false -o "$out/rig" .) || exit 2
stages=$("$out/rig" list "$@") || exit 2

# Beside the programs that ship there are the ledger's two, the probe, and the new release with a fault that is laid over its source.
mkdir -p "$out/bin" && cp "$bin/afloat" "$bin/afloat-v1" "$out/bin" || exit 2
sed 's/fleet.Start(s.config,/fleet.Start(plant(s.config),/' "$bin/../cmd/afloat/serve.go" >"$out/bin/serve.go"
grep -q 'plant(' "$out/bin/serve.go" || { echo "$0: the fault no longer fits cmd/afloat/serve.go" >&2; exit 2; }
printf '{"Replace": {"cmd/afloat/serve.go": "%s", "cmd/afloat/rig.go": "%s", "examples/probe/main.go": "%s"}}' \
	"$out/bin/serve.go" "$here/testdata/planted.go" "$here/testdata/probe/main.go" >"$out/bin/overlay.json"
build() { CGO_ENABLED=0 go build -C "$bin/.." -buildvcs=false -o "$out/bin/$1" "${@:2}"; }
build afloat-planted -overlay "$out/bin/overlay.json" ./cmd/afloat && build probe -overlay "$out/bin/overlay.json" ./examples/probe &&
	build ledger-v1 -tags ledger_v1 ./examples/ledger && build ledger-v2 ./examples/ledger || exit 2

# Some stages need more, which takes a while to make.
chosen() { grep -qx "$1" <<<"$stages"; }
if chosen 'wrong-.*' || chosen earlier-wrong; then
	book=examples/ledger/book/book.go
	build afloat-fee -tags afloat_faulty ./cmd/afloat && cp "$out/bin/afloat-fee" "$out/bin/afloat-result" && # Its name chooses the fault.
		sed 's/credited.Credits += e.Cents/& - 1/' "$bin/../$book" >"$out/bin/book.go" &&
		printf '{"Replace": {"%s": "%s"}}' $book "$out/bin/book.go" >"$out/bin/book.json" &&
		build ledger-wrong -overlay "$out/bin/book.json" ./examples/ledger || exit 2
fi
if chosen '.*payments' || chosen control-no-compare; then
	sed 's/mux := http.NewServeMux()/&; handlePositions(mux, client)/' "$bin/../examples/payments/api.go" >"$out/bin/api.go" &&
		printf '{"Replace": {"examples/payments/api.go": "%s", "examples/payments/positions.go": "%s"}}' "$out/bin/api.go" "$here/testdata/positions.go" >"$out/bin/payments.json" &&
		build payments -overlay "$out/bin/payments.json" ./examples/payments &&
		build payments-next -overlay "$out/bin/payments.json" -ldflags "-X github.com/afloat-raft/afloat/internal/buildinfo.stamp=next" ./examples/payments || exit 2
fi
if chosen trial-payments || chosen migrated-payments; then
	sed "s|}}\$|, \"examples/payments/books.go\": \"$here/testdata/books.go\"}}|" "$out/bin/payments.json" >"$out/bin/books.json" &&
		build payments-books -overlay "$out/bin/books.json" -ldflags "-X github.com/afloat-raft/afloat/internal/buildinfo.stamp=books" ./examples/payments || exit 2
fi
wrong_payments() { # the build's name, and the edit of bank.go
	sed "$2" "$bin/../examples/payments/bank.go" >"$out/bin/$1.go"
	grep -q '1<<50' "$out/bin/$1.go" || { echo "$0: the fault of $1 no longer fits examples/payments/bank.go" >&2; return 1; }
	sed "s|}}\$|, \"examples/payments/bank.go\": \"$out/bin/$1.go\"}}|" "$out/bin/payments.json" >"$out/bin/$1.json" &&
		build "$1" -overlay "$out/bin/$1.json" -ldflags "-X github.com/afloat-raft/afloat/internal/buildinfo.stamp=$1" ./examples/payments
}
if chosen wrong-payments || chosen control-no-compare; then
	wrong_payments payments-message 's/credit.Send(tx, p.To, p.Cents/& + 1<<50/' &&
		wrong_payments payments-row 's/add(tx, Account{Cents: cents/& + 1<<50/' &&
		wrong_payments payments-event 's/payments.Publish(tx, p)/p.Cents += 1<<50; &/' || exit 2
fi
if chosen rehearsed-payments; then
	sed 's/^func pay(tx \*kit.Tx, p Payment) {/& makeMistake(tx, p)/' "$bin/../examples/payments/bank.go" >"$out/bin/mistaken.go" &&
		sed "s|}}\$|, \"examples/payments/bank.go\": \"$out/bin/mistaken.go\", \"examples/payments/mistakes.go\": \"$here/testdata/mistakes.go\"}}|" "$out/bin/payments.json" >"$out/bin/mistaken.json" &&
		build payments-mistaken -overlay "$out/bin/mistaken.json" -ldflags "-X github.com/afloat-raft/afloat/internal/buildinfo.stamp=mistaken" ./examples/payments || exit 2
fi
if chosen adapter; then # The example keeps its marks in /dev/shm, and the rig gives each machine a folder of its own for them.
	sed 's|afloat.Config{|&RuntimeDir: filepath.Join(*dir, "../runtime"), |' "$bin/../hashicorp/example/main.go" >"$out/bin/example.go" &&
		printf '{"Replace": {"example/main.go": "%s"}}' "$out/bin/example.go" >"$out/bin/example.json" &&
		CGO_ENABLED=0 go build -C "$bin/../hashicorp" -buildvcs=false -overlay "$out/bin/example.json" -o "$out/bin/adapter" ./example || exit 2
fi
if chosen clocks; then
	runtime=$(cd "$bin/.." && go env GOROOT)/src/runtime
	sed 's/return nanotime1()/return rigNanotime()/' "$runtime/time_nofake.go" >"$out/bin/time_nofake.go" &&
		sed 's/return time_now()/return rigNow()/' "$runtime/time.go" >"$out/bin/time.go" &&
		printf '{"Replace": {"%s": "%s", "%s": "%s", "%s": "%s", "%s": "%s"}}' "$runtime/time_nofake.go" "$out/bin/time_nofake.go" "$runtime/time.go" "$out/bin/time.go" \
			"$runtime/rig_clock.go" "$here/testdata/clock.go" cmd/afloat/clocked.go "$here/testdata/clocked.go" >"$out/bin/clocks.json" &&
		build afloat-clocked -trimpath -overlay "$out/bin/clocks.json" ./cmd/afloat || exit 2
fi
if chosen 'earlier-.*' || chosen 'behind-doors-level-.' || chosen '.*-format-1'; then
	earlier=$out/bin/earlier
	mkdir -p "$earlier/source" && git -C "$here/../.." archive "${EARLIER:-4e5f285d}" | tar -xC "$earlier/source" &&
		CGO_ENABLED=0 go build -C "$earlier/source" -buildvcs=false -trimpath -o "$earlier/afloat" ./cmd/afloat &&
		CGO_ENABLED=0 go build -C "$earlier/source" -buildvcs=false -trimpath -tags afloat_v1 -o "$earlier/afloat-v1" ./cmd/afloat || exit 2
	if chosen behind-doors-level-2; then
		sed -i 's/min(level, LevelReserve)/min(level, LevelMSet)/' "$earlier/source/kv/machine.go" &&
			CGO_ENABLED=0 go build -C "$earlier/source" -buildvcs=false -trimpath -o "$earlier/afloat-level-2" ./cmd/afloat || exit 2
	fi
	rm -rf "$earlier/source"
fi
if chosen node-clients || chosen 'behind-doors.*'; then
	cp "$here"/../e2e/testdata/clients/package*.json "$out/bin" && npm ci --prefix "$out/bin" --prefer-offline --no-audit --no-fund >/dev/null &&
		cp -r "$here/../../clients/node" "$out/bin/node_modules/afloat-redis" || exit 2
fi
cp -r "$here/../../clients/python/afloat_redis" "$out/bin" && export PYTHONPATH=$out/bin || exit 2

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

half=$(awk '/^MemAvailable:/ { print int($2 / 2^21) }' /proc/meminfo)
# shellcheck disable=SC2086
setpriv --pdeathsig KILL "$out/rig" run "$out" "$tag" "${SEED:-1}" "${AT_ONCE:-8}" "${CORES:-4}" "${MEMORY:-$half}" $stages &
child=$!
wait "$child" || exit 2
child=
# shellcheck disable=SC2086
"$out/rig" table "$here" "$out" $stages | tee "$out/result.txt"
exit "${PIPESTATUS[0]}"
