# A restore rolled back after an election that its coordinator won

**Found by** an independent model that tested the operator's tools.

**Symptom.** Soon after a restart of all nodes, a restore failed with "protect snapshot ... from deletion: no coordinator is available".
The cluster kept its contents. Restarting both followers of the system group at the start of `STAGING` repeated it 2 of 3 times.

**Cause.** A coordinator's term outlasts its Raft leadership by up to 5 s. Meanwhile the snapshot service and `Confirm` return `ErrNotCoordinator`.
`advanceOperation` took that as the phase's failure, and committed `ROLLING_BACK` once the node led again. The hold, the safety snapshot,
the salvage copy, the adoption of recipients and the replanning after a lost node could all return it.

**Fix.** After `ErrNotCoordinator` the coordinator repeats the phase, as a successor does. The same restarts then completed 6 of 6 times.
Salvage copies are now numbered through the whole term. A repeated phase would otherwise publish into the directory of its first copy.

**Still final.** A node that restarts while it exports a salvage copy fails the restore, because the next copy could omit its replica.
So does a failure to read the manifest while replanning, after which the nodes keep their staged shards.

**Cost.** The repetition waits 1 s. Shards stay fenced meanwhile, until the restore completes or is cancelled.

**Test.** restore `TestRestoreContinuesAfterErrNotCoordinatorWithinATerm` and `TestRepeatedSalvagePhaseUsesAnotherDirectory`.
