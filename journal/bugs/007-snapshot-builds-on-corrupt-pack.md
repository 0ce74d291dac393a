# New snapshots built on a corrupt pack

**Found by** an independent model that tested the documented limits. After one flipped bit, three later snapshots were COMPLETE and none could be
restored, although the cluster's own `restore --dry-run` had named the pack.

**Cause.** Only the daily scrub read inherited pieces, or told the catalog of damage.

**Fix.** There are two parts.

Damage that a restore, the staging of a cut or a collection meets is stored in the catalog as suspected paths, so it survives a change of coordinator.
A scrub of those objects starts at once. Until it has checked the newest cut no cut is staged, and until it ends retention deletes nothing. The paths
come from the error's text, which is all that other nodes send. They only say what to read again.

Before a snapshot is decided, the nodes read its pieces at the scrub's rate. They get work for 3 s, and the check ends after 8 s. A shard with a
damaged piece gets a full copy.

The table has the duration of `snapshot create` without changes: three nodes on three shared cores of a busy machine, a local directory, three runs
each.

| Data | 0.2.0 | With the check | Read |
|---|---|---|---|
| 10 MB | 0.13 to 0.18 s | 0.34 to 0.37 s | All |
| 100 MB | 0.14 to 0.23 s | 0.63 to 0.73 s | All |
| 500 MB | 0.13 to 0.14 s | 2.4 to 2.5 s | All |
| 1,500 MB | 0.17 to 0.20 s | 3.8 to 4.0 s | 695 to 750 MB |

That first version skipped every piece over 200 MB, gave up its listings for good once they took 1 s, and checked no recovery point. Now small clusters
read up to 16 times as fast, and a large piece with 8 requests at a time. The listings of a snapshot run beside the reads for up to 8 s. Those of a
recovery point have 1 s, within a budget of 20 a second.

With 750 MB in three shards, the first version read 100 MB and `snapshot create` took 0.66 to 0.98 s. The second reads all of it in 0.92 to 1.30 s
(three nodes on four cores of a busy machine, a local directory, three runs each).

What remains: at 75 GB on each of 400 nodes the check covers under 1%, and no base. Reading everything would delay each snapshot by about 20 minutes,
and a week of merges there needs 270,000 listings. Recovery points read no pack. Corruption that nothing has read there is found by the next scrub.
Continuing each check in the background was rejected, because that is an hourly scrub, which `--scrub-interval` already offers.

No complete fix exists. A repository reveals the corruption of a byte only to a read of that byte, and a stored checksum does not change with it. A cut can therefore exclude it only by
reading or writing all of its bytes: 30 TB every 5 s for recovery points, which are promised to be incremental. Even then a byte can be corrupted between its read and the decision.

**Cost.** Those seconds, which also extend the `LOADING` of a restore with a safety snapshot, the reads, and up to 20 listings a second.

**Tests.** snapshot `TestSnapshotDoesNotBuildOnACorruptPack`, `TestSnapshotDoesNotBuildOnACorruptLargePiece`,
`TestRecoveryPointDoesNotBuildOnATruncatedPack`, `TestDamageThatARestoreFindsUnlistsTheSnapshot`.
`TestLimitSnapshotBuildsOnCorruptionBeyondItsCheck` is the expected failure for what remains.
