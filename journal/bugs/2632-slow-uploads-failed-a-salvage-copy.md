# 2632: Slow uploads failed a salvage copy

**Found by** an independent model that tested the fix of [bug 2492](2492-failing-salvage-uploads-prolong-the-fence.md).

**Symptom.** A restore over a lost majority failed if the repository answered each upload of the salvage copy's data after 13 s. Release 0.3.0 completed it.

**Cause.** The driver restarts a silent request after 4 s and after 8 s more. So an answer that takes over 8 s arrives only on the third try, which starts after 12 s, and the export gave up before its end.

**Fix.** Behind a fence, a hedged request keeps its first try for 15 s and starts the others beside it. The resends of a salvage copy count for 15 s, which includes the third try of a part.

**Cost.** Failing uploads refuse clients up to 5 s longer.

**Still open.** An upload that takes 15 s or more looks like one that hangs, and fails the restore. 0.3.0 waited for it, and refused clients for 104 s if it did hang.
The other limits are fixed timeouts of several requests each, and 0.3.0 has them too. One run each, with a delay on every request:

| Delay | Restore | 0.3.0 | Now |
|---|---|---|---|
| 1.5 s | Safety snapshot | Completes in 69 s | Completes in 81 s |
| 2 s | Safety snapshot | Fails after 157 s | Fails after 81 s: 20 s for a statement |
| 2.5 s | Safety snapshot | Fails after 64 s | Fails after 70 s: the same |
| 5 s | Safety snapshot | Fails after 156 s | Fails after 61 s: 60 s for the plan |
| 1.5 s | Salvage copy | Fails after 42 s | Fails after 55 s: the write of the fence |

No attempt was made to turn those into timeouts of progress. The first is shared by all snapshots, and each would refuse clients for minutes.

**Tests.** restore `TestSalvageCopyCompletesAlthoughEachUploadIsSlow`, and the expected failures `TestKnownIssueUploadOfFifteenSecondsFailsASalvageCopy`, `TestKnownIssueSlowRepositoryFailsASafetySnapshot` and `TestKnownIssueSlowRepositoryFailsTheFenceOfLostShards`.
