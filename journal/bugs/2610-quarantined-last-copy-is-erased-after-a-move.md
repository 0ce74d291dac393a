# 2610: A quarantined last copy was erased because its shard had moved

**Found by** searching for the mistake of [bug 2511](2511-removed-nodes-erase-the-last-replicas-on-volume-snapshots.md) elsewhere, and then reproduced on real processes.

**Symptom.** Five nodes had one shard with one replica. It moved, and its source and receiver then returned to volume snapshots from before the move, while the other nodes ran.
Both quarantined their state. The source erased its own after 0.6 s, and no disk had the keys any more.

**Cause.** Quarantined state was erased as soon as its node had left the topology. A node without listed replicas leaves at once, so no rebuild proved that another copy existed.

**Fix.** The erasure also waits until every group has confirmed a leader (`reconcile/quarantine_erasure.go`). It asks all groups, because the state's cached topology may be damaged,
or lack a replica that had moved away. The state stays for good if a recovery has since re-formed one of its shards.

**Cost.** One quorum check for each shard. Quarantined state keeps its space while any shard has no leader.

**Tests.** membership `TestQuarantinedStateStaysWhileAShardHasNoLeader`; reconcile `TestQuarantinedStateOfARecoveredShardMayBeTheLastCopy`.
