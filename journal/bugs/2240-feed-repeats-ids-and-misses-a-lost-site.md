# 2240: The feed repeated ids, and ended with 0 after a lost site (partly open)

**Found by** an independent model that compared the documents with the promises (bug 2085).

**Symptom.** A payment was listed again when a rollback revived its retired bucket, or a restore brought back a cut that an earlier restore had replaced.
If a new cluster continued in another repository, a plain feed exited with 0, and `--follow` only warned.

**Cause.** Two consecutive cuts cannot tell a revived commit from a new one. The new cluster left no trace in the old repository.

**Failed attempt** (dc0a912c, undone). The feed looked each such id up in the retained cuts before its position, and omitted it if one had the same attempt. Without `--to`, it exited with 1
once its cluster claimed no incarnation. An independent model that tested this found three faults, each worse than the one that it replaced:

| Change | What it broke |
|---|---|
| Omitting an id of an earlier cut | After a restore, its undo and a second restore, the feed silently omitted discarded payments that its consumer had never seen. |
| Reading earlier cuts | The feed needed retired encryption keys, and stopped at the same cut on every resume. |
| Failing for a stopped cluster | A plain feed of an auditor's copy always failed, and followers ended during a stop of 80 s. |

Dating an attempt by its sequence was rejected too: it would skip the commits of a disk that no cut has seen.

**Fix of the lost site.** A cluster that restores another's cut from a repository that is not its own records that there, in the register `restores`, and the restore warns if it cannot.
The feed exits with 1 if its cluster has stopped and such a record exists, as it does for a new cluster in the same repository. Unlike the failed attempt, a stop or a copy alone fails nothing.
A drill writes the same record, so a record no longer counts once the old cluster has cut an hour after it, unless that cluster's writes are paused.

**Cost.** A restore writes one object to its source, and can end 5 s later if that hangs. A stop of over 12.5 s in the hour after a drill ends the followers, and a copy of the repository from that hour
needs `--to`. A waiting feed reads the register every 3 s.

**Why the rest stays open.** A position does not say where the consumer began, so the feed cannot know which ids it has seen, and a repeated id is safer than a missing one.
A repository that the new cluster cannot write to, or never sees because it restores a copy, has the same objects as one whose cluster has only stopped.
A replacement that starts to serve over an hour after its restore, without a pause of the old cluster, has the same record as a drill.

**Tests.** `TestFeedAsksAfterALostSiteWhoseReplacementHasAnotherRepository`, `TestFeedAsksAboutARestoreElsewhereOnceItsClusterHasStopped`, `TestFeedOutlastsAStopLongAfterADrillUnlessWritesArePaused`,
`TestKnownIssueFeedRepeatsAnIDThatARollbackHasRevived`, `TestKnownIssueFeedEndsWithoutTheCutsOfAnotherRepository`.
