# 2240: The feed repeated ids, and ended with 0 after a lost site (open)

**Found by** an independent model that compared the documents with the promises (bug 2085).

**Symptom.** A payment was listed again when a rollback revived its retired bucket, or a restore brought back a cut that an earlier restore had replaced.
If a new cluster continued in another repository, a plain feed exited with 0, and `--follow` only warned.

**Cause.** Two consecutive cuts cannot tell a revived commit from a new one. The new cluster leaves no trace in the old repository.

**Failed attempt** (dc0a912c, undone). The feed looked each such id up in the retained cuts before its position, and omitted it if one had the same attempt. Without `--to`, it exited with 1
once its cluster claimed no incarnation. An independent model that tested this found three faults, each worse than the one that it replaced:

| Change | What it broke |
|---|---|
| Omitting an id of an earlier cut | After a restore, its undo and a second restore, the feed silently omitted discarded payments that its consumer had never seen. |
| Reading earlier cuts | The feed needed retired encryption keys, and stopped at the same cut on every resume. |
| Failing for a stopped cluster | A plain feed of an auditor's copy always failed, and followers ended during a stop of 80 s. |

Dating an attempt by its sequence was rejected too: it would skip the commits of a disk that no cut has seen.

**Second failed attempt** (c93d7e32, undone). A cluster that restored another's cut recorded that in a register of the source repository. The feed exited with 1 if its cluster had stopped and such a
record existed, until that cluster had cut an hour after the record. A drill writes the same record as a replacement. An independent model that tested the fixes of the feed, revert and the selection of cuts found two faults:

- In the hour after the manual's drill, and for ever while writes were paused, 12.5 s without a claim ended each follower: a restart, or 503 on each PUT while the cluster ran. A copy of the repository
  from that hour could not be fed. 6 of 6 runs failed, and 0 of 3 without the drill.
- A drill that ran as root left a directory with mode 0700 in production's repository (2 of 2 runs). The servers' account could then neither copy the repository nor delete its temporary files, and a real replacement could not record itself.

Drills are routine and a lost site is not, so the fix was worse than the bug. A restore only reads its source. No release wrote the register, so nothing reads it.

**Why it stays open.** A position does not say where the consumer began, so the feed cannot know which ids it has seen, and a repeated id is safer than a missing one.
A repository whose cluster continues elsewhere has the same objects as a copy, or as one whose cluster has only stopped.

**Tests.** `TestKnownIssueFeedRepeatsAnIDThatARollbackHasRevived`, `TestKnownIssueFeedEndsWithoutTheCutsOfAnotherRepository`.
