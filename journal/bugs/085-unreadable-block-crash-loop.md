# One unreadable block was a crash loop

**Found by** an independent model that tested storage. With one block that returned `EIO`, in an sstable or in the log, 11 of 11 starts exited.

**Cause.** Repair and quarantine were selected by `base.ErrCorrupt`. Four callers also tested for `EIO`, and the others stopped the node.
A compaction that met such a block was repeated without a report.

**Fix.** `durable.ReadAt` classifies the error, for the engine and the log. It repeats the read once, and then returns `ErrCorrupt`
unless the whole file system has failed. The engine also gives it Pebble's corruption mark, so that Pebble names the file in compactions and ingestions.

**Cost.** A disk that fails all reads for a while causes repairs, or at a start a quarantine, where a restart would have done. The first version also risked the majority: [bug 270](270-read-error-quarantines-majority.md).

**Tests.** `TestBlockThatStaysUnreadableIsCorrupt`, `TestCompactionReportsAnUnreadableBlock`, and
`TestReadErrorTakesTheReplicaOutOfServiceUnlessItIsAShortage`, which had required the wrong classification and now requires the right one.
