# A node killed on a disk that it had filled never started again

**Found by** an independent model that tested requests. Every start exited with `MANIFEST flush failed`, beside 30 MiB of unfinished files.

**Cause.** Pebble wrote a new manifest before anything was deleted. The disk could fill in the first place because the memtables and the Raft log
were sized by `--memory` alone, and could exceed the disk's reserve.

**Fix.**
- A start first deletes the staged files, under the engine's lock, and a reserve file of at least 2 MiB. If the manifest still does not fit, it deletes change logs, oldest first.
- Unflushed writes count against the free space, and are flushed once they reach a quarter of it.
- The log retains at most an eighth of the disk, because deleting keys cannot shrink it.
- A nearly full node deletes all but one of the log files that wait to be recycled. They held 82 MiB of a full 400 MiB disk.
- A nearly full disk compacts every group with a tombstone once in 30 s. The estimate of garbage misses a few large deleted values.
- Automatic compactions are suspended meanwhile. Pebble prefers them even if each fails for lack of space. It has no method for that, so the option is set by reflection.
  Without this, about one run in ten stayed full after all keys were deleted: the starved task also requested the flush of the tombstones.

**Failed attempt.** At first the free space was not measured again after a flush, and unflushed writes could take half of the reserve. Once the spare log files no longer hid that,
6 of 30 runs on a 400 MiB disk did not recover after all keys were deleted. Now it is measured after each flush and checked for each log frame, and 30 of 30 recovered.

**Cost.** Disks under 16 GiB may retain less log. A nearly full node compacts more.

**Tests.** `TestOpenFreesSpaceOnAFullDisk`, `TestMemtablesCountAgainstTheFreeSpace`, `TestFlushedBytesCountAgainstTheFreeSpaceAtOnce`, `TestRemoveSparesFreesTruncatedSegments`, `TestFailingCompactionDoesNotStarveOneThatFreesSpace`.
