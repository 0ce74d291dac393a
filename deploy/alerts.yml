# Alert rules for Prometheus. They assume one scrape job per cluster. Only the first two name the job.
groups:
  - name: stillpoint
    rules:
      - alert: StillpointNodeUnreachable
        expr: up{job="stillpoint"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Check the process and its log."
      - alert: StillpointNoCoordinator
        # A node that is down, empty or waiting for its peers does not export the gauge.
        expr: max by (job) (stillpoint_cluster_is_coordinator or 0 * up{job="stillpoint"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is the coordinator, so snapshots and repairs have stopped. Restart the nodes of the system group."
      - alert: StillpointShardsUnavailable
        expr: max by (job) (stillpoint_cluster_shards{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader. Find them with stillpoint shard list, and restart their replicas."
      - alert: StillpointPartialTransactions
        expr: max by (job) (stillpoint_cluster_partial_transactions) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Transactions are partial, so no cut is COMPLETE. Read stillpoint shard recover --last-report."
      - alert: StillpointShardsUnderReplicated
        expr: max by (job) (stillpoint_cluster_shards{state="under_replicated"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica. Restart or replace the nodes that stillpoint status shows as DOWN."
      - alert: StillpointSnapshotTooOld
        expr: |-
          max by (job) (stillpoint_snapshot_newest_age_seconds)
          > max by (job) (stillpoint_snapshot_interval_seconds > 0) * 2 + 300
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The newest COMPLETE snapshot is older than two intervals. Read the causes in stillpoint snapshot history."
      - alert: StillpointNoSnapshot
        expr: |-
          max by (job) (stillpoint_cluster_is_coordinator) == 1
          unless on (job) (stillpoint_snapshot_newest_age_seconds < 86400)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "There is no COMPLETE snapshot from the last 24 hours. Take one, and set a schedule."
      - alert: StillpointSnapshotMissed
        expr: max by (job) (stillpoint_snapshot_missed) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last scheduled snapshot failed or was skipped. Read the causes in stillpoint snapshot history."
      - alert: StillpointSnapshotsAborting
        # A series appears with its first aborts already counted, which increase() does not see.
        expr: |-
          sum by (job, cause, member) (
            (stillpoint_snapshot_aborts_total unless last_over_time(stillpoint_snapshot_aborts_total[5m] offset 15m))
            or (stillpoint_snapshot_aborts_total and on (job, instance) time() - process_start_time_seconds < 900)
            or increase(stillpoint_snapshot_aborts_total[15m])
          ) > 3
        labels: {severity: warning}
        annotations:
          summary: "Snapshot attempts keep aborting (cause {{ $labels.cause }}, node {{ $labels.member }}). Open the timeline in the console."
      - alert: StillpointSnapshotDamaged
        expr: max by (job) (stillpoint_snapshot_damaged_count) > 0
        labels: {severity: critical}
        annotations:
          summary: "The scrub found a damaged snapshot. Check the storage of the repository, and take a new snapshot."
      - alert: StillpointRecoveryPointsDamaged
        expr: max by (job) (stillpoint_recovery_point_damaged_periods) > 0
        labels: {severity: warning}
        annotations:
          summary: "The scrub found damaged recovery points. See their periods with `stillpoint snapshot window`, and check the storage of the repository."
      - alert: StillpointBarrierLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(stillpoint_write_latency_seconds_bucket{window="barrier"}[1h]))) > 0.1
        labels: {severity: warning}
        annotations:
          summary: "Write p99 during snapshot barriers exceeds 100 ms. Compare it with the quiet window, and look for a slow member in the console."
      - alert: StillpointLogSyncSlow
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(stillpoint_raft_log_sync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Log sync p99 on {{ $labels.instance }} exceeds 50 ms. Check its disk, or drain the node."
      - alert: StillpointRequestsFailing
        expr: |-
          sum by (job) (rate(stillpoint_client_errors_total{code=~"TRYAGAIN|CLUSTERDOWN|UNKNOWN"}[5m]))
          / sum by (job) (rate(stillpoint_client_commands_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of commands end in TRYAGAIN, CLUSTERDOWN or UNKNOWN. Look for overload, or for repeated elections."
      - alert: StillpointClientsRefused
        expr: sum by (job, instance) (increase(stillpoint_client_disconnects_total{reason=~"connection_limit|memory_limit"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses or closes connections at a limit. Raise --max-clients or --memory, or find the client in the log."
      - alert: StillpointDiskSpaceLow
        expr: stillpoint_disk_available_bytes / stillpoint_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free. Add disk space or nodes."
      - alert: StillpointDiskFull
        expr: stillpoint_disk_nearly_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because its disk is nearly full. Free disk space; deletions are still accepted."
      - alert: StillpointCertificateExpiring
        expr: (stillpoint_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its CA, expires within 14 days. Replace the files; the node reloads them."
      - alert: StillpointSecurityReloadFailing
        expr: stillpoint_security_reload_pending > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed users or certificate files, so the old ones still apply. Its log has the cause."
      - alert: StillpointLogLinesDropped
        expr: increase(stillpoint_log_dropped_lines_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost {{ $labels.kind }} log lines. Restart the program that reads its log."
      - alert: StillpointReplicaDamaged
        expr: increase(stillpoint_storage_damaged_replicas_total[1h]) > 0 or increase(stillpoint_raft_damaged_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt data, and rebuilds that replica from its peers. Check its disk."
      - alert: StillpointChangeLogOverflow
        expr: increase(stillpoint_storage_change_log_overflows_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped changes that were not yet uploaded, so its shards need a new full copy. Check the repository and the disk space."
      - alert: StillpointWritesPaused
        expr: max by (job) (stillpoint_writes_paused) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Writes have been paused for 15 minutes. stillpoint status shows why; stillpoint resume-writes ends the pause."
      - alert: StillpointSiteFenced
        expr: max by (job) (stillpoint_site_role{role="FENCED"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has the role FENCED and refuses clients. stillpoint standby status says why."
      - alert: StillpointStandbyLagging
        expr: max by (job) (stillpoint_standby_lag_seconds) > 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby lacks over 30 s of writes, or is still copying. stillpoint standby status says why."
      - alert: StillpointOtherSiteSilent
        expr: max by (job) (stillpoint_standby_peer_silence_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The primary and its standby cannot reach each other. The primary stops if it also loses its repository; repair the link, promote or detach."
      - alert: StillpointRecoveryPointTooOld
        expr: |-
          max by (job) (stillpoint_recovery_point_age_seconds)
          > max by (job) (stillpoint_recovery_point_interval_seconds) * 2 + 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Recent writes are not in the repository, and a loss of the site would lose them. stillpoint status shows the cause."
      - alert: StillpointScrubOverdue
        expr: |-
          max by (job) (stillpoint_snapshot_scrub_age_seconds)
          > max by (job) (stillpoint_snapshot_scrub_interval_seconds > 0) * 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No scrub of the repository has finished in two intervals, so damage would go unnoticed. Check the repository, or raise the scrub rate."
      - alert: StillpointClusterForked
        expr: min by (job) (stillpoint_snapshot_fork_age_seconds) < 86400
        labels: {severity: critical}
        annotations:
          summary: "A copy of this cluster has written to its repository. Find the copy and stop it."
      - alert: StillpointNothingExpires
        expr: max by (job) (stillpoint_snapshot_deletion_denied) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The repository permits no deletion, so it grows without limit. Grant the permission, or silence this alert."
      - alert: StillpointDeadLinks
        expr: max by (job) (stillpoint_cluster_dead_links) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some nodes are up but cannot reach each other. stillpoint status names them; check routes and firewalls."
      - alert: StillpointShardsZoneDependent
        expr: max by (job) (stillpoint_cluster_shards{state="zone_dependent"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone would cost some shards their majority. Add nodes in other zones."
