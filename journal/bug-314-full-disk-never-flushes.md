# A node stays nearly full after every key is deleted (open)

**Found by** an independent model that tested the release candidate.

**Symptom.** Values of 100 KB filled three disks of 300 MiB, and all keys were deleted. In some runs one node had not recovered after 120 s. No data was lost.

**Probable cause.** The memtables can exceed the free space, and a flush step fails for all its groups. No tombstone reaches an sstable, so nothing is reclaimed.

**Not attempted.** Flushing one group at a time may help. It could also use up the space that deletions and compactions need, and one failing run had no free byte.

**Test.** `TestKnownIssueMemtableThatDoesNotFitBlocksTheFlushOfTombstones` shows the probable cause.
