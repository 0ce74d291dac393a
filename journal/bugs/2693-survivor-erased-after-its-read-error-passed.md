# 2693: A survivor was erased without a dump after its read error had passed

**Found by** an independent model that tested the dumps of damaged replicas. 0.3.0 has the fault too.

**Symptom.** The only survivor had `EIO` in a table, so `shard recover` chose a cut. The error passed during the download, and 3,100 of 3,100 later acknowledged keys were neither served nor dumped.

**Cause.** With a cut as the source, `MustSaveReplica` saved only a replica that was still damaged at its erasure.

**Fix.** A recovery saves every replaced replica that has a state, whatever its source is.

**Rejected.** Keeping the damage once the topology has the recovery. The error can pass between the choice and that update.

**Cost.** A survivor that is older than the chosen cut is dumped too, and needs the space for that.

**Tests.** system `TestSurvivorWhoseDamageHasEndedIsSavedBeforeALoadFromTheRepository`.
