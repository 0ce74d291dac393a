# A restore of an older cut ignored free space

**Found by** an independent model that tested checkpoints.

**Symptom.** `--dry-run` passed, and the restore failed on the one small disk, as did its repetition.

**Cause.** A node reports its oldest checkpoint even if it follows the cut, because an idle shard can still use it. Any reported checkpoint turned placement by free space off for all replicas.

**Fix.** Every replica without a checkpoint from before the cut is placed by free space. The mark of a later checkpoint needs cluster version 5. After a restore of the same cut has failed for lack of space, no checkpoint is assumed to serve, at any version.
Dropping later checkpoints from the report was rejected, because a cut of an idle cluster is often older than its first checkpoint.

**Test.** `TestOnlyAnEarlierCheckpointKeepsAReplicaOnASmallDisk`.

**Cost.** Planning reads the sizes of up to 512 shards whenever a replica lacks an earlier checkpoint.
