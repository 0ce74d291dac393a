# 2721: The restore of a clone made reads of its running original by time fail

**Found by** an independent model that tested the fixes of restores and the feed. The fix of [bug 2680](2680-time-after-a-restore-read-discarded-data.md) caused it, and no release has it.

**Symptom.** After an unforked clone had restored a cut, `@now` with `--source-cluster ORIGINAL` was refused until the original's next cut, and the times in that period for good.

**Cause.** The check for replaced data counted the restores of every later series of the cluster.

**Fix.** Readers and `read_snapshot.py` ignore the restores of a later series if the selected series has a cut after that one's start, which shows that both ran at once.
`restore` still counts them, because the clone may have taken over the clients.

**Cost.** One more read for each later series. Until the original's first cut after the clone's start, the clone looks like a successor, and such a read is still refused.

**Tests.** repository `TestRestoreOfACloneLeavesTheTimesOfItsOriginalReadable`; clients `TestPythonReaderIgnoresTheRestoreOfAClone`.
