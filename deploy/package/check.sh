#!/usr/bin/env bash
# As root on Debian, with debootstrap, skopeo, jq, redis-cli and systemd-analyze: builds two versions, and tries them in a network namespace.
# The package is installed in a new Debian, serves, is upgraded, rolled forward and back, and removed. The image's files then serve the same stores.
# The unit's command is run as its user, but systemd does not run it, and no container engine runs the image.
set -euo pipefail
cd "$(dirname "$0")/../.."
arch=$(dpkg --print-architecture)
if [ $# = 0 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	deploy/package/release.sh 0.0.1 "$work" "$arch"
	GOFLAGS=-buildvcs=false LDFLAGS="-X $(go list -m)/internal/buildinfo.stamp=another" deploy/package/release.sh 0.0.2 "$work" "$arch"
	GOBIN=$work CGO_ENABLED=0 go install -C deploy/package tool
	debootstrap --variant=minbase --include=adduser,procps bookworm "$work/debian" >"$work/debootstrap.log"
	unshare --net --mount --pid --fork --kill-child --mount-proc deploy/package/check.sh "$work"
	echo passed
	exit
fi

work=$1 root=$1/debian
ip link set lo up
cp "$work"/*.deb "$root/tmp"
mount -t proc proc "$root/proc"
mount -t tmpfs -o mode=755 tmpfs "$root/run"
inside() { chroot "$root" "$@"; }
afloat() { inside afloat "$@" --cluster /etc/afloat/cluster.json; }
await() { for _ in $(seq 150); do "$@" >/dev/null 2>&1 && return || sleep 0.2; done && "$@"; }
greets() { [ "$(redis-cli -p 7001 GET greeting)" = hello ]; }

inside dpkg --install "/tmp/afloat_0.0.1_linux_$arch.deb"
systemd-analyze verify --root "$root" --recursive-errors=no afloat.service
jq -n '{name: "check", groups: 2, replicas: 3, hosts: [range(1; 4) |
	{id: ., zone: "\(.)", raft: "127.0.0.1:710\(.)", client: "127.0.0.1:700\(.)", admin: "127.0.0.1:720\(.)"}]}' >"$root/etc/afloat/cluster.json"
inside install -d -o afloat -g afloat -m 700 /var/lib/afloat/{,1,2,3} /run/afloat
unit=$(sed -n '/^ExecStart=/,/[^\\]$/p' "$root/lib/systemd/system/afloat.service" | tr -d '\\\n')
for id in 1 2 3; do # Each stands for a machine.
	echo "{\"id\": $id, \"cluster\": \"/etc/afloat/cluster.json\"}" >"$root/etc/afloat/$id.json"
	read -ra command < <(sed "s|^ExecStart=||; s|/var/lib/afloat|&/$id|g; s|host.json|$id.json|" <<<"$unit")
	chroot --userspec afloat:afloat "$root" "${command[@]}" 2>>"$work/host.log" &
done
await afloat init --dry-run
afloat init --token "$(afloat init --dry-run | sed -n 's/^token: //p')"
await redis-cli --user no-resend -a any --no-auth-warning -e -p 7001 SET greeting hello
afloat rollout forward --to-release v2 --to-backend pebble --yes
afloat rollout commit --yes

inside dpkg --install "/tmp/afloat_0.0.2_linux_$arch.deb"
afloat rollout forward --to-release 0.0.2 --yes
afloat rollout back --yes
await greets
jobs -p | xargs kill
wait
inside dpkg --purge afloat

skopeo --insecure-policy copy --quiet "oci-archive:$work/afloat_0.0.2_linux_$arch.oci.tar" "oci:$work/layout:check"
"$work/umoci" unpack --image "$work/layout:check" "$work/image"
image=$work/image/rootfs
mkdir "$image"/{proc,run}
mount -t proc proc "$image/proc"
mount -t tmpfs -o uid=65532,mode=700 tmpfs "$image/run"
cp -r "$root"/var/lib/afloat/{1,2,3} "$root/etc/afloat/cluster.json" "$image"
chown -R 65532 "$image"/{1,2,3}
for id in 1 2 3; do
	chroot --userspec 65532:65532 "$image" /usr/bin/afloat host --cluster /cluster.json --id $id --data /$id/store --runtime-dir /run --trust-disk 2>>"$work/host.log" &
done
await greets
