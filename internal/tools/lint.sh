#!/usr/bin/env bash
# Vets and lints all Go code: every module, and each side of every build tag. Run it through `make lint`.
set -uo pipefail
cd "$(dirname "$0")/../.."
GO=${GO:-go}
linter=$($GO tool -modfile=internal/tools/go.mod -n golangci-lint) || exit
status=0

# check MODULE SYSTEM TAGS PACKAGE... checks some packages, with their tests.
check() (
	cd "$1" && export GOOS=$2 && echo "lint: $*" && $GO vet -tags "$3" "${@:4}" && lint "${@:3}"
)

# checkWithoutTests is for code whose tests do not build that way. The linter runs vet's analyses too.
checkWithoutTests() (
	cd "$1" && export GOOS=$2 && echo "lint, without tests: $*" && lint "$3" --tests=false "${@:4}"
)

# What is unused or needs no exception in one build may be needed in another, so only the first build is asked about that.
lint() { "$linter" run --show-stats=false --disable="${partial:-}" --build-tags "$@"; }

for module in $(find . -name go.mod -not -path '*/node_modules/*' -not -path '*/testdata/*' -not -path './bin/*' | sort); do
	check "$(dirname "$module")" linux known_failures ./... || status=1
done

partial=unused,nolintlint
check . linux afloat_lab ./cmd/... || status=1
check . linux afloat_v1,afloat_lab ./cmd/afloat || status=1
check . linux afloat_lag ./backend/pebble || status=1
check . linux kubernetes,bug_scripts ./test/e2e || status=1
checkWithoutTests . linux afloat_v1,ledger_v1 . ./examples/ledger/... || status=1
check . darwin known_failures ./... || status=1
checkWithoutTests . windows '' . ./afloattest ./backend/... ./certs ./disk ./fleet/... ./kv ./internal/{cli/load,lobby,rawtcp,store,transport} || status=1
exit $status
