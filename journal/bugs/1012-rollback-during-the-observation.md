# A rollback went unnoticed during the observation

**Found by** the whole-node simulation, in 1 of about 150 seeds, before any release.

**Symptom.** All nodes restarted after a power loss. Within 12.5 s one was cut off and another's volume was snapshotted. After a second power loss those two served without the acknowledged writes.

**Cause.** A cluster wrote no record until it had observed that no copy of it was running, not even about an absent peer.

**Fix.** It records an absence under a name that has the random token of its start. Only a disk from that run reads it, so a clone still cannot affect its original.

**Test.** `TestRollbackIsExposedRightAfterARestartOfAllNodes`.
