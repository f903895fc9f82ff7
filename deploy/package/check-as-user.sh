#!/usr/bin/env bash
# Usage: check-as-user.sh [STEP...]
# Tries the last commit as a new user would, outside this checkout. It needs Linux, Go, git and make, and no root.
#   modules   go get and go install from a local git URL, without tags and with them; the examples run in a module of the user's
#   packages  make release; the programs of the archive roll forward, back and forward under a checked load, and commit
#   readme    make demo and make test, in a fresh clone
# Without a step it takes all three. It keeps its folder if one fails.
set -euo pipefail
cd "$(dirname "$0")/../.."
module=$(go list -m) work=$(mktemp -d) commit=$(git rev-parse HEAD)
version=$(sed -n 's/^const Version = "\(.*\)"/\1/p' internal/buildinfo/buildinfo.go)
trap 'echo "FAILED; the files are in $work" >&2' EXIT

git init --quiet --bare --initial-branch=main "$work/afloat.git"
git push --quiet "$work/afloat.git" "$commit:refs/heads/main"
git clone --quiet "file://$work/afloat.git" "$work/clone"

# user FOLDER builds an example of the clone as a program of the user's, whose go.mod has no replace line.
user() {
	local home
	home=$(mktemp -d "$work/user.XXXX")
	find "$work/clone/$1" -maxdepth 1 -name '*.go' ! -name '*_test.go' -exec cp {} "$home" \;
	go mod init -C "$home" example.com/user
	go get -C "$home" "$2@latest"
	go mod tidy -C "$home"
	go build -C "$home" -o "$GOBIN/${1//\//-}"
	go list -C "$home" -m "$module/..."
}

# fetch uses a module cache of its own, so that this copy of Afloat never enters yours. Yours serves it the other modules.
fetch() (
	GOPROXY="file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)" GOFLAGS="$(go env GOFLAGS) -modcacherw -trimpath"
	export GOPROXY GOFLAGS GOMODCACHE=$work/modules GOBIN=$work/$1 GOPRIVATE=$module GOWORK=off CGO_ENABLED=0
	export GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$work/afloat.git.insteadOf GIT_CONFIG_VALUE_0=https://$module
	mkdir "$GOBIN" && cd "$GOBIN"
	go install -tags afloat_v1 "$module/cmd/afloat@latest" && mv afloat afloat-v1
	go install "$module/cmd/afloat@latest"
	./afloat version | grep -F "Afloat $version, release v2"
	./afloat-v1 version | grep -F "Afloat $version, release v1"
	user examples/counter "$module"
	user examples/payments "$module/kit"
	timeout 60 ./examples-counter
	user hashicorp/example "$module/hashicorp"
)

modules() {
	fetch without-tags
	git -C "$work/afloat.git" tag "v$version"
	git -C "$work/afloat.git" tag "hashicorp/v$version"
	fetch with-tags
}

packages() (
	arch=$(go env GOARCH)
	make -C "$work/clone" release ARCHES="$arch"
	cd "$work/clone/bin/release"
	sha256sum --check SHA256SUMS
	mkdir "$work/archive"
	tar -x --strip-components=1 -C "$work/archive" -f afloat_"$version"*_"$arch".tar.gz
	export PATH=$work/archive:$PATH AFLOAT_CLUSTER=$work/fleet/cluster.json
	afloat version | grep -F "Afloat $version, release v2, build ${commit:0:7}"

	trap 'jobs -p | xargs -r kill; afloat local down --dir "$work/fleet"' EXIT
	afloat local up --dir "$work/fleet" --hosts 10 --groups 64 --release v1 --base-port 0
	# The load checks every answer, reads back every key when it is stopped, and fails if any request has.
	afloat bench --rate 2000 --for 15m --preload --quiet &
	load=$!
	for step in forward back forward commit; do afloat rollout $step --yes; done
	kill -INT $load
	wait $load
	afloat status
)

readme() { make -C "$work/clone" demo test; }

[ $# -gt 0 ] || set -- modules packages readme
for step; do
	case $step in
	modules | packages | readme) "$step" ;;
	*) echo "there is no step $step" >&2 && exit 2 ;;
	esac
done
trap - EXIT
rm -rf "$work"
echo "passed at $commit: $*"
