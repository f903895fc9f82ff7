#!/usr/bin/env bash
# Makes the commit and the tags of a release, whose version is that in internal/buildinfo. It pushes nothing.
#
# Users of the module hashicorp ignore its replace line, so it must require a version of Afloat that they can download.
# It requires the parent of the new commit, which has the same library, and which Go finds in a copy without tags too.
# Do not rebase afterwards, since that would change the parent's hash.
set -euo pipefail
cd "$(dirname "$0")/../.."
version=v$(sed -n 's/^const Version = "\(.*\)"/\1/p' internal/buildinfo/buildinfo.go)
[[ $version != *-dev ]] || { echo "$version is in development: first commit the version in internal/buildinfo/buildinfo.go" >&2 && exit 1; }
[ -z "$(git status --porcelain --untracked-files=no)" ] || { echo "first commit your changes" >&2 && exit 1; }

parent=$(TZ=UTC git log -1 --abbrev=12 --date=format-local:%Y%m%d%H%M%S --format=v0.0.0-%cd-%h)
go mod edit -C hashicorp -require="$(go list -m)@$parent"
git commit --all --message "release: $version"
git tag --force "$version"
git tag --force "hashicorp/$version"
