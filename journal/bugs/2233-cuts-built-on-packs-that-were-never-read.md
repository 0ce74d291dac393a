# 2233: Cuts built on packs that nothing had ever read

**Found by** an independent model that tested the documented limits. It is the decidable part of what [bug 7](007-snapshot-builds-on-corrupt-pack.md) left open.

**Symptom.** A pack that was stored corrupt became part of a COMPLETE snapshot, if it was too large for the check of that snapshot. A recovery point read no pack at all.

**Cause.** A successful write counted as an intact object until the next scrub, a day later.

**Fix.** Every upload ends with a read of its pieces by the node that wrote them: those of attempts, merges and restored shards. Damage or a failed read fails the upload, which is repeated.
The export of fenced shards was exempt at first, which caused [bug 2470](2470-failed-restore-leaves-unread-pack.md).

**Cost.** The nodes download what they upload: about 75 TB a day at 30 TB, and one more GET for each node and recovery point. No cut completes while the repository stores packs but cannot return them.
The pacer is charged a quarter of those bytes. The effect on write latency at full scale is not measured.

**Test.** `TestSnapshotDoesNotBuildOnAPackThatWasStoredCorrupt`.

## What no rule can close

Take two runs that are equal up to the last read of an object. In one, a bit of it then flips. Until the next read of that byte, the cluster gets the same answers in both, so it takes the same decisions,
and a cut that builds on the object is COMPLETE in both or in neither.

| Rule | Result |
|---|---|
| Read all that a cut needs before it is COMPLETE | 30 TB take 14 minutes at 35 GB/s, for each snapshot and each 5 s point. The first bytes can rot during those minutes. |
| Ask the store for its checksum | That is metadata, and does not change with the bytes. |
| Read a sample | 1% of the bytes finds one flipped bit in 1% of the cases. The check of each snapshot already does this. |
| Store each object twice | It doubles the repository, and only makes the case rarer. |

The exposure is thus the time since the last read, which the scrub's interval bounds. `TestLimitSnapshotBuildsOnCorruptionBeyondItsCheck` flips its bit after the read, and stays an expected failure.
In a directory, the page cache can answer the read, so it proves less there than on S3.
