# 2242: Three limits of transactions across lost shards

**Found by** an independent model that compared the documents with the promises (bug 2085). None gives a wrong answer, and all three stay.

**A pending transaction keeps its keys locked while one of its shards has no majority.** No fix is possible. The healthy shards see the same in two histories: in one the lost shard has
refused its part, and in the other it has granted it, and as the last participant may have applied it and shown it to a reader. An abort is wrong in the second and a commit in the first.
Keeping the decision only at the home would move the case to a lost home, as in every atomic commit. `shard recover` ends the wait. The test is
`TestLimitPendingTransactionKeepsItsKeysLockedWhileAShardHasNoMajority`.

**A late redo stops all shards.** The total is one number, and names no shard. Evidence can convict a shard, but cannot clear one, because it expires. The others are cleared only when the
terms of the listed transactions add up to the total, which the redo computes. Serving before that is bug 2008. The test is `TestLimitLateRedoStopsAnUnrelatedShard`.

**`shard recover` cannot complete every transaction.** If all disks that had a part's writes are lost, or the evidence has expired, no fix is possible: the data does not exist. Any finite
number of copies and any finite retention has that case. The bound of 1 MiB is a choice and not a necessity: without it, three shards would each log up to 32 MiB for each shard of a transaction.
Raising it was not tried. In all these cases the checksum shows the loss, and the shards refuse clients (`TestStartFromCopiesReportsATransactionThatItCannotComplete`).
