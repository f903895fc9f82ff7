#!/bin/bash
# As root:  run.sh CHECKOUT OUTDIR forged|run [flags]
set -eu
here=$(dirname "$(realpath "$0")") src=$(realpath "$1") out=$(realpath -m "$2") scenario=$3
shift 3
bin=${BUILT:-$out/bin} # Programs that are in BUILT already are not built again.
mkdir -p "$out/src" "$out/tmp" "$bin"
export TMPDIR=$out/tmp
cp -n "$src/bin/afloat" "$src/bin/afloat-v1" "$bin" 2>/dev/null || true
next="-X github.com/afloat-raft/afloat/internal/buildinfo.stamp=next"
build() { [ -x "$bin/$1" ] || CGO_ENABLED=0 go build -C "$src" -buildvcs=false -o "$bin/$1" "${@:2}"; }
case "$*" in
*-small*) # The same example with other documented settings: a small cache and log, so that it keeps writing its database and its snapshots.
	sed 's|kit.Storage{|&CacheBytes: 256 << 10, |; s|afloat.Config{|&KeepLogBytes: 64 << 10, ScrubInterval: 20 * time.Second, |' "$src/examples/payments/main.go" >"$out/tmp/main.go"
	echo "{\"Replace\": {\"examples/payments/main.go\": \"$out/tmp/main.go\"}}" >"$out/tmp/small.json"
	build payments-small -overlay "$out/tmp/small.json" ./examples/payments
	build payments-small-next -overlay "$out/tmp/small.json" -ldflags "$next" ./examples/payments
	;&
*-payments*) build payments ./examples/payments && build payments-next -ldflags "$next" ./examples/payments ;;
*) build afloat-next -ldflags "$next" ./cmd/afloat ;;
esac
cp "$here"/*.go "$src/go.sum" "$out/src"
{ sed 's|^module .*|module harness|' "$src/go.mod"; echo "require github.com/afloat-raft/afloat v0.0.0"; echo "replace github.com/afloat-raft/afloat => $src"; } >"$out/src/go.mod"
(cd "$out/src" && GOWORK=off go build -buildvcs=false -o "$out/harness" ./*.go)
exec setpriv --pdeathsig KILL unshare --net --mount --pid --fork --mount-proc --kill-child \
	bash -c '"$@"; exit $?' - "$out/harness" -bin "$bin" -out "$out" "$@" "$scenario"
