version: "2"
run:
  build-tags: [external, faults, nodesim]
linters:
  default: standard
  enable: [depguard, errorlint, misspell, unconvert, nolintlint]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      # A layer imports only itself and the layers listed before it. Tests may also import tooling.
      rules:
        network:
          files: ["**/internal/base/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/network, desc: it is in a higher layer}]
        storage:
          files: ["**/internal/base/**", "**/internal/network/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/storage, desc: it is in a higher layer}]
        replication:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/replication, desc: it is in a higher layer}]
        shard:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/shard, desc: it is in a higher layer}]
        repository:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**", "**/internal/shard/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/repository, desc: it is in a higher layer}]
        cluster:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**", "**/internal/shard/**", "**/internal/repository/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/cluster, desc: it is in a higher layer}]
        backup:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**", "**/internal/shard/**", "**/internal/repository/**", "**/internal/cluster/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/backup, desc: it is in a higher layer}]
        server:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**", "**/internal/shard/**", "**/internal/repository/**", "**/internal/cluster/**", "**/internal/backup/**"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/server, desc: it is in a higher layer}]
        tooling:
          files: ["**/internal/base/**", "**/internal/network/**", "**/internal/storage/**", "**/internal/replication/**", "**/internal/shard/**", "**/internal/repository/**", "**/internal/cluster/**", "**/internal/backup/**", "**/internal/server/**", "!$test"]
          deny: [{pkg: github.com/lirawell/stillpoint/internal/tooling, desc: it is in a higher layer}]
    errcheck:
      # Writes to a terminal or to a buffer that reports its error on Flush.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
