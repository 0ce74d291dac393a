# 2272: A hold during a recovery of the system group was lost

**Found by** an independent model that tested the operator's procedures.

**Symptom.** `snapshot hold` exited with 0 during `shard recover`, and retention then deleted the snapshot. A scrub at that time marked expired points as damaged.

**Cause.** Only deletions and changes of policy waited for the statements that the survivor had missed. The outdated catalog still had the hold, so the command
recorded nothing, and the missed release then removed it.

**Fix.** `requireCurrentCatalog` precedes every scrub, and every command that lists or changes snapshots, holds or the policy.

**Test.** `TestCatalogCommandsAreRefusedUntilTheMissedStatementsAreAdopted`.

**Cost.** Those commands wait for up to 5 s, and then fail, until the re-formed group has read the repository.
