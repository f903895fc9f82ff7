#!/usr/bin/env bash
# Fails if the public API has broken since the last release, which is the last commit
# whose subject is "release: " and a version number. A break that is meant passes
# once the line that reports it has been copied into CHANGELOG.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
go=${GO:-go}

if ! history=$(git log --format='%h %s' 2>/dev/null); then
	echo "API check: SKIPPED, because this is not a git checkout"
	exit 0
fi
if ! release=$(grep -E -m 1 '^[0-9a-f]+ release: v?[0-9]+\.[0-9]+' <<<"$history"); then
	if [ "$(git rev-parse --is-shallow-repository)" = true ]; then
		echo "API check: SKIPPED, because this shallow clone holds no release; run git fetch --unshallow"
	else
		echo "API check: nothing has been released yet, so there is nothing to compare with"
	fi
	exit 0
fi

apidiff=$("$go" tool -modfile=internal/tools/go.mod -n apidiff)
module=$("$go" list -m)
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git archive "${release%% *}" | tar -x -C "$old"
(cd "$old" && "$apidiff" -m -w api "$module")
if ! changes=$("$apidiff" -m -incompatible "$old/api" "$module" 2>"$old/log"); then
	cat "$old/log" >&2
	exit 1
fi

if [ -n "$changes" ] && grep -v -x -F -f CHANGELOG.md <<<"$changes"; then
	echo "The public API has broken since $release. If that is meant, copy the lines above into CHANGELOG.md."
	exit 1
fi
echo "API check: no unannounced break since $release"
