# 2714: The feed misses a return to the former cluster without a restore

**Found by** an independent model that tested the feed.

**Symptom.** B restored A, and the consumer entered B. B was given up, and A started again from its disks. The feed exits with 0 and lists none of A's new payments, and refuses `--source-cluster A`.

**Cause.** `hasRestoredOwnData` counts only clusters that have a restore, and `findFirstTransition` has no step back to a source.

**Not fixed in 0.3.1.** Counting a source's later cuts would end the feed at every stop of B while A still runs after a migration, and the step that the error names would be refused.
A step back to A also needs a rule for the cut at which to enter it. If A restores B's last cut, the feed follows.

**Failed attempt.** Commit 8040464e compared A's newest cut with its cut at the time of B's last write. If they differed, the feed exited with 1 once B had stopped,
and `--source-cluster A` continued after the cut that B had restored. An independent model that tested it found six faults, five of them new, so it was undone:

- A consumer that had kept `--source-cluster A` returned to an idle A while B was stopped. It undid B's payments, and omitted the later ones with the exit code 0.
- The return omitted an id whose retention had ended before A's next cut.
- After a migration from A to B and back, a return to B was still missed.
- The feed of a running B exited with 1 on a copy of the repository, or without access to `witness/`.
- An idle A without recovery points ended the feed when B stopped.
- The search for B's last write slowed the feed after every migration: from 0.5 s to 18 s behind 25 idle snapshots, in one run with 20 ms for each request.

The cuts do not record which cluster the clients use, and comparing their contents is a guess. A fix needs a record of the return, which only the operator can give.

**Fix.** After a [take-over](../take-over.md), the return needs `node accept-disk`, which is that record.

**Tests.** feed `TestFeedFollowsAReturnToTheFormerCluster`, and `TestKnownIssueFeedMissesAReturnFromAFork` for a restore without `--take-over`.
