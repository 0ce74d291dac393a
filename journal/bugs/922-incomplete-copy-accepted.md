# A move accepted a copy that lacked objects of old cuts

**Found by** an independent model that tested backups.

**Symptom.** With 41 snapshots and 50 ms of S3 latency, `snapshot settings --repository` continued the series in a copy that lacked a pack of
the oldest snapshot. That snapshot was listed, and could not be restored.

**Cause.** `checkCopy` stopped silently after 5 s, and never checked recovery points.

**Fix.** It checks every snapshot, eight at a time, and every recovery point. It ignores cuts that are known to be damaged, and those that are
deleted or expire meanwhile, because the location can be a new address of the current repository.

**Failed attempt.** The first fix checked only on the first try. A cut that was published during that check, which now takes longer, was accepted
as soon as a running synchronization had copied its statement. Each further try now checks the new snapshots and the objects that the new points add.
It does not repeat the whole check, which would never end between two points.

**Cost.** The command takes longer: the shard table of each recovery point is read in sequence, so a day of points takes at least
17,280 round trips (calculated), and other changes of snapshot settings wait meanwhile. 41 snapshots at 50 ms take 3.7 s.
If the old location is gone and the new one has lost an object of a point that no scrub has reported, the cluster can only start a new series elsewhere.
If the cluster publishes a statement meanwhile, the copy is outdated and a new series starts.

**Test.** snapshot `TestSlowCheckOfACopyReachesTheOldestSnapshot`, `TestMoveToACopyWithoutAPackOfARecoveryPointIsRefused` and
`TestMoveChecksCutsThatArePublishedDuringItsCheck`.
