# Returning nodes erased the only copies after a restore

**Found by** an independent model that tested the documented limits. After `restore --replace` over a lost majority, 100 of 100 acknowledged writes existed nowhere.

**Cause.** The reconciler erased every replica of an old generation.

**Fix.** The switch records which shards logged no fence. `mustSaveReplica` is the one rule before an erasure; such a replica is written to `replaced/` first. Without a record of its generation, a replica is saved unless it has applied a fence itself. The local fence alone was rejected as the rule: a node that is down during an ordinary restore would export all of its data.

**Cost.** Disk space for the export. Halting the replica counts it in `stillpoint_raft_damaged_replicas_total`. The first version omitted pending transactions (bug 202).

**Test.** membership `TestReturningNodeSavesAReplicaThatARestoreReplaced`; cluster `TestOnlyReplicasOfShardsThatLoggedTheFenceAreErasedUnsaved`.
