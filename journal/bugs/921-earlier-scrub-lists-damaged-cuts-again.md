# A long scrub listed damaged cuts again

**Found by** an independent model that tested backups.

**Symptom.** A pack was corrupted after a full pass had read it. A restore or a second scrub found that, and the snapshot became FAILED.
The first pass then listed it as COMPLETE again and exited with status 0. It also erased the damaged periods of recovery points.

**Cause.** A pass reads each piece once, and took the absence of damage in its own reads for a repair, however old those reads were.

**Fix.** A pass undoes only damage that was recorded before it started. It lists a snapshot again only if that was FAILED at its start. If further
points were recorded as damaged since then, it adds its periods to the list and removes none. Changes of that list are serialized, and
build on the events that are not published yet.

**Limit.** A pass can still list a cut again that was damaged at its start, was read intact, and was damaged a second time before the pass ended.
The next pass finds that. snapshot `TestKnownIssueScrubListsASnapshotThatWasDamagedAgainDuringItsPass` shows it.

**Cost.** A cut that fails and is repaired during a pass is listed by the next pass.

**Test.** snapshot `TestEarlierScrubDoesNotListADamagedSnapshotAgain` and `TestEarlierScrubDoesNotListDamagedPointsAgain`.
On release builds, a pass at 1 MiB/s overlapped a fast one: before the fix it listed the snapshot, or the points, again and exited with 0; now it exits with 1.
