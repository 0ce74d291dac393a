# Run with: promtool test rules deploy/alerts_test.yml
# In each test the alert is silent at minute 15, and fires at minute 38 for a fault that starts near minute 20.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="stillpoint",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: StillpointNodeUnreachable, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointNodeUnreachable
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "db1 does not answer scrapes. Check the process and its log."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_is_coordinator{job="stillpoint",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: StillpointNoCoordinator, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointNoCoordinator
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "No node is the coordinator, so snapshots and repairs have stopped. Restart the nodes of the system group."
  - interval: 1m
    input_series:
      - {series: 'up{job="stillpoint",instance="db1"}', values: 1x19 0x20}
      - {series: 'up{job="stillpoint",instance="db2"}', values: 1x40}
      - {series: 'stillpoint_cluster_is_coordinator{job="stillpoint",instance="db1"}', values: 1x19 stale}
    alert_rule_test:
      - {alertname: StillpointNoCoordinator, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointNoCoordinator
        eval_time: 22m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "No node is the coordinator, so snapshots and repairs have stopped. Restart the nodes of the system group."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_shards{job="stillpoint",instance="db1",state="unavailable"}', values: 0x19 3x20}
    alert_rule_test:
      - {alertname: StillpointShardsUnavailable, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointShardsUnavailable
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "3 shards have no leader. Find them with stillpoint shard list, and restart their replicas."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_partial_transactions{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointPartialTransactions, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointPartialTransactions
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "Transactions are partial, so no cut is COMPLETE. Read stillpoint shard recover --last-report."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_shards{job="stillpoint",instance="db1",state="under_replicated"}', values: 0x19 3x20}
    alert_rule_test:
      - {alertname: StillpointShardsUnderReplicated, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointShardsUnderReplicated
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "3 shards lack a replica. Restart or replace the nodes that stillpoint status shows as DOWN."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_newest_age_seconds{job="stillpoint",instance="db1"}', values: 0+60x40}
      - {series: 'stillpoint_snapshot_interval_seconds{job="stillpoint",instance="db1"}', values: 300x40}
    alert_rule_test:
      - {alertname: StillpointSnapshotTooOld, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSnapshotTooOld
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "The newest COMPLETE snapshot is older than two intervals. Read the causes in stillpoint snapshot history."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_is_coordinator{job="stillpoint",instance="db1"}', values: 1x40}
      - {series: 'stillpoint_snapshot_newest_age_seconds{job="stillpoint",instance="db1"}', values: 60x19 90000x20}
    alert_rule_test:
      - {alertname: StillpointNoSnapshot, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointNoSnapshot
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "There is no COMPLETE snapshot from the last 24 hours. Take one, and set a schedule."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_missed{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointSnapshotMissed, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSnapshotMissed
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "The last scheduled snapshot failed or was skipped. Read the causes in stillpoint snapshot history."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_aborts_total{job="stillpoint",instance="db1",cause="no_leader",member="7"}', values: 1x19 2+1x20}
    alert_rule_test:
      - {alertname: StillpointSnapshotsAborting, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSnapshotsAborting
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "cause": "no_leader", "member": "7", "severity": "warning"}
            exp_annotations:
              summary: "Snapshot attempts keep aborting (cause no_leader, node 7). Open the timeline in the console."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_damaged_count{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointSnapshotDamaged, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSnapshotDamaged
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "The scrub found a damaged snapshot. Check the storage of the repository, and take a new snapshot."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_recovery_point_damaged_periods{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointRecoveryPointsDamaged, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointRecoveryPointsDamaged
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "The scrub found damaged recovery points. See their periods with `stillpoint snapshot window`, and check the storage of the repository."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_write_latency_seconds_bucket{job="stillpoint",instance="db1",window="barrier",le="0.064"}', values: 0+100x19 1900x20}
      - {series: 'stillpoint_write_latency_seconds_bucket{job="stillpoint",instance="db1",window="barrier",le="0.256"}', values: 0+100x40}
      - {series: 'stillpoint_write_latency_seconds_bucket{job="stillpoint",instance="db1",window="barrier",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: StillpointBarrierLatencyHigh, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointBarrierLatencyHigh
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "Write p99 during snapshot barriers exceeds 100 ms. Compare it with the quiet window, and look for a slow member in the console."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_raft_log_sync_seconds_bucket{job="stillpoint",instance="db1",le="0.01"}', values: 0+100x19 1900x20}
      - {series: 'stillpoint_raft_log_sync_seconds_bucket{job="stillpoint",instance="db1",le="0.1"}', values: 0+100x40}
      - {series: 'stillpoint_raft_log_sync_seconds_bucket{job="stillpoint",instance="db1",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: StillpointLogSyncSlow, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointLogSyncSlow
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "Log sync p99 on db1 exceeds 50 ms. Check its disk, or drain the node."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_client_errors_total{job="stillpoint",instance="db1",code="TRYAGAIN"}', values: 0x19 50+50x20}
      - {series: 'stillpoint_client_errors_total{job="stillpoint",instance="db1",code="MOVED"}', values: 0+500x40}
      - {series: 'stillpoint_client_commands_total{job="stillpoint",instance="db1",type="write"}', values: 0+1000x40}
    alert_rule_test:
      - {alertname: StillpointRequestsFailing, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointRequestsFailing
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "Over 1% of commands end in TRYAGAIN, CLUSTERDOWN or UNKNOWN. Look for overload, or for repeated elections."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_client_disconnects_total{job="stillpoint",instance="db1",reason="memory_limit"}', values: 0x19 1+1x20}
      - {series: 'stillpoint_client_disconnects_total{job="stillpoint",instance="db1",reason="idle_timeout"}', values: 0+1x40}
    alert_rule_test:
      - {alertname: StillpointClientsRefused, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointClientsRefused
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "db1 refuses or closes connections at a limit. Raise --max-clients or --memory, or find the client in the log."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_disk_available_bytes{job="stillpoint",instance="db1"}', values: 20x19 10x20}
      - {series: 'stillpoint_disk_size_bytes{job="stillpoint",instance="db1"}', values: 100x40}
    alert_rule_test:
      - {alertname: StillpointDiskSpaceLow, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointDiskSpaceLow
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "db1 has under 15% of its disk free. Add disk space or nodes."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_disk_nearly_full{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointDiskFull, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointDiskFull
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "critical"}
            exp_annotations:
              summary: "db1 refuses writes because its disk is nearly full. Free disk space; deletions are still accepted."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_certificate_expiry_timestamp_seconds{job="stillpoint",instance="db1"}', values: 1210800x40}
      - {series: 'stillpoint_certificate_expiry_timestamp_seconds{job="stillpoint",instance="plaintext"}', values: 0x40}
    alert_rule_test:
      - {alertname: StillpointCertificateExpiring, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointCertificateExpiring
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "The certificate of db1, or its CA, expires within 14 days. Replace the files; the node reloads them."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_aborts_total{job="stillpoint",instance="db1",cause="slow_member",member="3"}', values: _x30 20x10}
      - {series: 'stillpoint_snapshot_aborts_total{job="stillpoint",instance="db1",cause="repository",member="3"}', values: _x16 20x24}
    alert_rule_test:
      - {alertname: StillpointSnapshotsAborting, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSnapshotsAborting
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "cause": "slow_member", "member": "3", "severity": "warning"}
            exp_annotations:
              summary: "Snapshot attempts keep aborting (cause slow_member, node 3). Open the timeline in the console."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_security_reload_pending{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointSecurityReloadFailing, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSecurityReloadFailing
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "critical"}
            exp_annotations:
              summary: "db1 cannot load its changed users or certificate files, so the old ones still apply. Its log has the cause."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_log_dropped_lines_total{job="stillpoint",instance="db1",kind="audit"}', values: 0x19 2x20}
    alert_rule_test:
      - {alertname: StillpointLogLinesDropped, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointLogLinesDropped
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "kind": "audit", "severity": "warning"}
            exp_annotations:
              summary: "db1 has lost audit log lines. Restart the program that reads its log."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_storage_damaged_replicas_total{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointReplicaDamaged, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointReplicaDamaged
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "db1 found corrupt data, and rebuilds that replica from its peers. Check its disk."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_storage_change_log_overflows_total{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointChangeLogOverflow, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointChangeLogOverflow
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "instance": "db1", "severity": "warning"}
            exp_annotations:
              summary: "db1 dropped changes that were not yet uploaded, so its shards need a new full copy. Check the repository and the disk space."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_writes_paused{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointWritesPaused, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointWritesPaused
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "Writes have been paused for 15 minutes. stillpoint status shows why; stillpoint resume-writes ends the pause."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_recovery_point_age_seconds{job="stillpoint",instance="db1"}', values: 5x19 5+60x20}
      - {series: 'stillpoint_recovery_point_interval_seconds{job="stillpoint",instance="db1"}', values: 5x40}
    alert_rule_test:
      - {alertname: StillpointRecoveryPointTooOld, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointRecoveryPointTooOld
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "Recent writes are not in the repository, and a loss of the site would lose them. stillpoint status shows the cause."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_scrub_age_seconds{job="stillpoint",instance="db1"}', values: 6000+60x40}
      - {series: 'stillpoint_snapshot_scrub_interval_seconds{job="stillpoint",instance="db1"}', values: 3600x40}
    alert_rule_test:
      - {alertname: StillpointScrubOverdue, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointScrubOverdue
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "No scrub of the repository has finished in two intervals, so damage would go unnoticed. Check the repository, or raise the scrub rate."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_fork_age_seconds{job="stillpoint",instance="db1"}', values: _x20 0+60x20}
    alert_rule_test:
      - {alertname: StillpointClusterForked, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointClusterForked
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "A copy of this cluster has written to its repository. Find the copy and stop it."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_snapshot_deletion_denied{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointNothingExpires, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointNothingExpires
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "The repository permits no deletion, so it grows without limit. Grant the permission, or silence this alert."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_dead_links{job="stillpoint",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointDeadLinks, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointDeadLinks
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "Some nodes are up but cannot reach each other. stillpoint status names them; check routes and firewalls."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_cluster_shards{job="stillpoint",instance="db1",state="zone_dependent"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointShardsZoneDependent, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointShardsZoneDependent
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "warning"}
            exp_annotations:
              summary: "The loss of one zone would cost some shards their majority. Add nodes in other zones."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_site_role{job="stillpoint",instance="db1",role="FENCED"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: StillpointSiteFenced, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointSiteFenced
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "The cluster has the role FENCED and refuses clients. stillpoint standby status says why."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_standby_lag_seconds{job="stillpoint",instance="db1"}', values: 1x19 99x20}
    alert_rule_test:
      - {alertname: StillpointStandbyLagging, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointStandbyLagging
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "The standby lacks over 30 s of writes, or is still copying. stillpoint standby status says why."
  - interval: 1m
    input_series:
      - {series: 'stillpoint_standby_peer_silence_seconds{job="stillpoint",instance="db1"}', values: 0x19 99x20}
    alert_rule_test:
      - {alertname: StillpointOtherSiteSilent, eval_time: 15m, exp_alerts: []}
      - alertname: StillpointOtherSiteSilent
        eval_time: 38m
        exp_alerts:
          - exp_labels: {"job": "stillpoint", "severity": "critical"}
            exp_annotations:
              summary: "The primary and its standby cannot reach each other. The primary stops if it also loses its repository; repair the link, promote or detach."
