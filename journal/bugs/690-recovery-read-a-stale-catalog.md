# Bug 690: `shard recover` called a mounted repository unmounted

**Found by** a test that failed on a slow disk, and an independent model that read its logs.

**Symptom.** The surviving voter had missed a change of repository. `shard recover` re-formed the system group, and then failed with "the repository is
not mounted", which suggests `--ignore-repository`. That option would have left out the newest backup.

**Cause.** The new coordinator starts its term by moving the catalog to the new repository. Until that is committed, the recovery read the stored
header, and looked for the old series in the new repository.

**Fix.** The recovery reads the header once every earlier change of the catalog is durable.

**Failed attempt.** A delay of 300 ms on each log write did not reproduce it. The test delays the one commit.

**Cost.** A recovery, and a notice of a write pause, can wait for a pending commit of the catalog.

**Test.** membership `TestRecoveryWaitsUntilAMissedChangeOfRepositoryIsCommitted`. Without the fix it failed 3 of 3 runs with that message.
