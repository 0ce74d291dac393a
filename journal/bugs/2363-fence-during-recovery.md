# 2363: A restore fenced the shards although a recovery prevented cuts

**Found by** an independent model that tested the fixes of restores.

**Symptom.** While a re-formed system group waited for the operator, each restore refused all clients for 30 s, and then failed with "no progress".

**Cause.** `ReserveBarrier` did not wait for the end of the recovery, so the safety snapshot waited behind the fence.

**Fix.** It waits up to 30 s, and then fails the restore before the fence with an error that names the recovery.

**Test.** `TestRestoreDoesNotFenceWhileTheMissedStatementsAreNotAdopted`.
