# A restore that lacked space made live writes fail

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** Writes were refused for about 3 s before the restore failed.

**Cause.** Staging stopped at the threshold at which clients are refused, by a measurement that could be a second old.

**Fix.** Staging measures the disk before each chunk, and stops at one and a half times the reserve. A dry run uses the same limit.

**Cost.** A restore needs a further 5% of the disk, up to 1 GiB.

**Test.** `TestFullDiskDuringStagingKeepsTheLiveContentsAndFreesTheSpace`.
