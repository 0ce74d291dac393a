name: stillpoint
arch: ${ARCHITECTURE}
version: ${VERSION}
section: database
maintainer: The Stillpoint maintainers
description: Sharded, replicated key-value store with consistent cluster-wide snapshots
homepage: https://github.com/lirawell/stillpoint
license: Apache-2.0
depends: [adduser, ca-certificates]
contents:
  - src: dist/stillpoint-linux-${ARCHITECTURE}
    dst: /usr/bin/stillpoint
    expand: true
  - src: packaging/stillpoint.service
    dst: /lib/systemd/system/stillpoint.service
  - src: packaging/stillpoint.toml
    dst: /etc/stillpoint/stillpoint.toml
    type: config|noreplace
  - src: LICENSE
    dst: /usr/share/doc/stillpoint/copyright
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
