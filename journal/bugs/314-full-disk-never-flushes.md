# A node stayed nearly full after every key was deleted

**Found by** an independent model that tested the release candidate.

**Symptom.** Values of 100 KB filled three disks of 300 MiB, and all keys were deleted. In some runs one node had not recovered after 120 s. No data was lost.

**Cause.** Queued entries and missed ones (bug 315) could exceed the reserve. After that, nothing could free space: a flush step failed for all its groups, a failed flush
was repeated with values that had since been deleted, and a node with less than a quarter of its reserve accepted no state.

**Fix.**
- The replication queues are sized by the reserve too. That affects only disks under 5 GiB.
- A flush that lacks space is repeated one group at a time, smallest first. Its frozen memtable is merged with later writes if those shrink it.
- A state that frees space may take half of whatever is available.
- A nearly full node truncates the flushed part of its Raft log, and adds that space to its reserve until the log has grown again.

**Failed attempt.** Without that addition, the node took writes again, and data filled the log's space. One node then had 5 MiB free; with it, the lowest figure was 18 MiB.

**Cost.** A replica that was down while its peers were nearly full catches up from their change logs instead of their Raft logs. A restart forgets the added reserve.

**Tests.** `TestTombstonesAreFlushedBesideAMemtableThatDoesNotFit`, `TestValueDeletedAfterAFailedFlushIsNotFlushed`, `TestFullDiskReleasesTheFlushedPartOfTheLog`.
