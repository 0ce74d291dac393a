# Before finalization, nothing read a point that was cut during staging

**Found by** an independent model that tested restores.

**Symptom.** One flipped bit in the pack of such a point made the safety snapshot unreadable, and the replaced data was erased.

**Cause.** One check read the head at the start of staging, and the other only the uploads after the head at the fence.

**Fix.** Where the nodes cannot keep the replaced data, the safety snapshot itself is read in full before the switch. Pieces that were verified earlier are skipped, and the head is read once more before the fence, so that few remain.

**Test.** `TestUnfinalizedRestoreReadsTheCutsThatFollowItsStaging`.

**Cost.** Before finalization, clients are refused during that read. After a change of coordinator behind the fence it covers the whole snapshot. A failed read fails the restore.

## The read had no limit

**Symptom.** An independent model that tested this fix made the new packs answer 503 or hang. Clients were refused for 62 to 70 s before the restore failed, against 1 to 5 s with 0.3.0.

**Cause.** The read behind the fence had all of the driver's retries, after a check of the new cut that could take 8 s.

**Fix.** The read fails after 5 s in which no request has ended. Another node's batch has its own timeout, which extends that. The check before it ends after 2 s, because the full read follows.
Through a proxy before a local S3 server, clients were then refused for 7.5 s with 503 and for 11 s with reads that hang (one run each, on busy cores).

| Other wait behind the fence | Limit |
|---|---|
| The safety snapshot as a whole | It had none: it waited for a merge that hung, or repeated up to 100 attempts. It now fails after 30 s without more bytes than before. |
| One export; staging and publication | 15 s without progress; 20 s each |
| Fences, the collection of watches, the check of majorities | 10 s each |
| A salvage copy | 2 minutes without progress for its export, 1 minute for its publication, and 15 s without progress for its read |

**Cost.** Before finalization, a repository that needs over 5 s for each read fails every restore with a safety snapshot.

**Tests.** `TestUnfinalizedRestoreFailsIfTheReadOfItsSafetySnapshotHangs`, `TestRestoreFailsIfItsSafetySnapshotMakesNoProgress`.
