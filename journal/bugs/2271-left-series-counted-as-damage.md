# 2271: An intact safety snapshot counted as damaged after a change of series

**Found by** an independent model that tested the operator's procedures.

**Symptom.** The cluster left its series before it had read the safety snapshot. `restore history` then named a salvage copy, and the runbook said to restore that instead.

**Cause.** The verification knew only the snapshots of the catalog, and reported any other as missing.

**Fix.** It reads the snapshot in the old series. After a move to a repository that lacks that series, the nodes still write a copy, so the runbook now tries the snapshot first.

**Test.** `TestSafetySnapshotOfALeftSeriesIsCopiedOnlyIfItIsDamaged`.
