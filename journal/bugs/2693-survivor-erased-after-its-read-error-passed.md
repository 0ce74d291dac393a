# 2693: A survivor was erased without a dump after its read error had passed

**Found by** an independent model that tested the dumps of damaged replicas. 0.3.0 has the fault too.

**Symptom.** The only survivor had `EIO` in a table, so `shard recover` chose a cut. The error passed during the download, and 3,100 of 3,100 later acknowledged keys were neither served nor dumped.

**Cause.** With a cut as the source, `MustSaveReplica` saved only a replica that was still damaged at its erasure.

**Fix.** The recovery lists the shards with a damaged survivor in the topology's document `shared/damaged-survivors`, and their survivors are saved whatever their state is by then. A coordinator of 0.3.0 writes no such list.

**Rejected.** Keeping the damage once the topology has the recovery. The error can pass between the choice and that update.

**Failed attempt.** Saving every replaced survivor, which is [bug 2704](2704-dump-of-an-intact-survivor-blocked-a-recovery.md).

**Tests.** system `TestSurvivorIsSavedBeforeALoadFromTheRepositoryOnlyIfItWasDamaged`.
