# Before finalization, nothing read a point that was cut during staging

**Found by** an independent model that tested restores.

**Symptom.** One flipped bit in the pack of such a point made the safety snapshot unreadable, and the replaced data was erased.

**Cause.** One check read the head at the start of staging, and the other only the uploads after the head at the fence.

**Fix.** Where the nodes cannot keep the replaced data, the safety snapshot itself is read in full before the switch. Pieces that were verified earlier are skipped, and the head is read once more before the fence, so that few remain.

**Test.** `TestUnfinalizedRestoreReadsTheCutsThatFollowItsStaging`.

**Cost.** Before finalization, clients are refused during that read. After a change of coordinator behind the fence it covers the whole snapshot. A failed read fails the restore.

**Open.** An independent model that tested this fix made the new packs answer 503 or hang. The read behind the fence has all of the driver's retries, so clients were refused for 62 to 70 s before the restore failed, against 1 to 5 s with 0.3.0. It needs a limit on the time without progress.
