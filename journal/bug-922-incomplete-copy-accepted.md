# A move accepted a copy that lacked objects of old cuts

**Found by** an independent model that tested the operator's tools.

**Symptom.** With 41 snapshots and 50 ms of S3 latency, `snapshot settings --repository` continued the series in a copy that lacked a pack of
the oldest snapshot. That snapshot was listed, and could not be restored.

**Cause.** `checkCopy` stopped silently after 5 s, and never checked recovery points.

**Fix.** It checks every snapshot, eight at a time, and every recovery point. It ignores cuts that are known to be damaged, and those that are
deleted or expire meanwhile, because the location can be a new address of the current repository.

**Cost.** The command takes longer: the shard table of each recovery point is read in sequence, so a day of points takes minutes on S3.
If the cluster publishes a statement meanwhile, the copy is outdated and a new series starts.

**Test.** snapshot `TestSlowCheckOfACopyReachesTheOldestSnapshot` and `TestMoveToACopyWithoutAPackOfARecoveryPointIsRefused`.
