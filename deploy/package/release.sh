#!/usr/bin/env bash
# Usage: release.sh VERSION FOLDER ARCH...
# Builds, for Linux on each architecture, an archive of static programs, a Debian package and a container image.
# It needs no container engine and no root. LDFLAGS are added to the linker's.
set -euo pipefail
export VERSION=$1
out=$(mkdir -p "$2" && cd "$2" && pwd)
cd "$(dirname "$0")/../.."
source=$PWD work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022

GOBIN=$work CGO_ENABLED=0 go install -C deploy/package tool

for ARCH in "${@:3}"; do
	export ARCH
	name=afloat_${VERSION}_linux_$ARCH
	mkdir -p "$work/$name" "$work/$ARCH"/{usr/bin,usr/share/doc/afloat}
	build() { CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH go build -C "$source" -trimpath -ldflags="-s ${LDFLAGS:-}" "$@" ./cmd/afloat; }
	build -o "$work/$name/afloat"
	build -o "$work/$name/afloat-v1" -tags afloat_v1
	cd "$work/$name"
	cp "$source"/{LICENSE,README.md,CHANGELOG.md} "$source"/deploy/{afloat.service,alerts.yml,dashboard.json} .
	tar -C "$work" --owner=0 --group=0 -czf "$out/$name.tar.gz" "$name"

	cp "$source"/deploy/package/{postinst,prerm} .
	"$work/nfpm" package --packager deb --config "$source/deploy/package/nfpm.yaml" --target "$out/$name.deb"

	cp afloat afloat-v1 "$work/$ARCH/usr/bin"
	cp LICENSE "$work/$ARCH/usr/share/doc/afloat"
	"$work/umoci" init --layout image
	"$work/umoci" new --image "image:$VERSION"
	"$work/umoci" insert --rootless --image "image:$VERSION" "$work/$ARCH" /
	"$work/umoci" config --image "image:$VERSION" --os linux --architecture "$ARCH" --config.user 65532:65532 \
		--config.env PATH=/usr/bin --config.entrypoint /usr/bin/afloat --config.label "org.opencontainers.image.version=$VERSION"
	tar -C image --owner=0 --group=0 -cf "$out/$name.oci.tar" .
done
cd "$out"
sha256sum "afloat_${VERSION}_"* >SHA256SUMS
