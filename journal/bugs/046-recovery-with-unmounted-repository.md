# `shard recover` took an unmounted repository for an empty one

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** It exited with 0, and a key of a COMPLETE snapshot was gone.

**Cause.** `readBackup` read `ErrNotFound` as "no backup".

**Fix.** The repository must have a series of the cluster and, on the coordinator, the catalog's last statement. An unreadable head is an
error unless the cluster has left that series.

**Test.** `TestRecoveryIsRefusedWithAnUnmountedRepository`.
