# 2714: The feed missed a return to the former cluster without a restore

**Found by** an independent model that tested the feed.

**Symptom.** B restored A, and the consumer entered B. B was given up, and A started again from its disks. The feed exited with 0 and listed none of A's new payments, and refused `--source-cluster A`.

**Cause.** `hasRestoredOwnData` counts only clusters that have a restore, and `findFirstTransition` had no step back to a source.

**Fix.** At the end of its series, the feed compares A's newest cut with its cut at the time of B's last write. If they differ by a key or a committed id, it warns while B runs,
and exits with 1 once B has stopped. `--source-cluster A` then continues after the cut that B restored. It is refused while B runs, because the flag may remain from before a migration.

| Rejected rule | Why |
|---|---|
| Counting any later cut of A | An idle cluster cuts once a minute, so each stop of B after a migration would end the feed. |
| Comparing from the time of the position | B's idle cuts would hide A's payments, if B is stopped after the clients have returned. |
| Letting `--source-cluster B` decline A | Each consumer has that flag from entering B. |
| Entering A at the time of the position | The ids that A had retired by then would be missing. A repeated id is safer. |

**Cost.** While both clusters take writes in one repository, as production and a staging copy do, a stop of B for 12.5 s ends B's feed with 1, and only `--to` avoids that.
So does an A with later cuts that the feed cannot compare, as without its key. While A has cuts after the restore, the feed of B also reads the changes of both, and B's incarnation if A has later writes.
The return repeats A's cuts after the restored one, and fails if one has expired. While B keeps running, the feed only warns, as it does for a standby.
It also only warns if `--source-cluster` chooses a third cluster that has restored A: going through A would list production's payments in the feed of a renewed staging copy.

**Tests.** feed `former_clusters_test.go`. In `TestFeedAsksAboutARepeatedRecovery`, the source's later cut now has no write: with one, it expected this bug. `TestKnownIssueFeedOmitsAFormerClusterWhileItsOwnRuns` is expected to fail.
