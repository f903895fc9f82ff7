# release.sh runs nfpm on this, in a folder that holds the files.
name: afloat
arch: ${ARCH}
version: ${VERSION}
section: database
maintainer: The Afloat authors <afloat@example.invalid>
homepage: https://github.com/afloat-raft/afloat
license: Apache-2.0
description: |
  multi-group Raft hosts that are upgraded while they serve
  The operator's tool, a key-value service that speaks the Redis protocol,
  and a systemd unit that runs one host.
depends: [adduser, procps]
scripts: {postinstall: postinst, preremove: prerm}
contents:
  - {src: afloat, dst: /usr/bin/afloat}
  - {src: afloat-v1, dst: /usr/bin/afloat-v1}
  - {src: afloat.service, dst: /lib/systemd/system/afloat.service}
  - {src: alerts.yml, dst: /usr/share/afloat/alerts.yml}
  - {src: dashboard.json, dst: /usr/share/afloat/dashboard.json}
  - {src: LICENSE, dst: /usr/share/doc/afloat/copyright}
  - {src: CHANGELOG.md, dst: /usr/share/doc/afloat/CHANGELOG.md}
  - {dst: /etc/afloat, type: dir}
