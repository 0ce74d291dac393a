# 2070: Cuts uploaded unchanged data after a restart, a failover or two moves

**Found by.** independent models that tested the repository and recovery. The first cause also failed `TestSeriesThroughImportDeletionAndDamage` now and then.

**Causes and fixes.**

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A killed node leads at the next cut: 1.7 MB in place of 9 kB | Every write of an apply batch had the index of the batch's last entry, and a replay forms batches that span the last cut. | Each write has the index of its own entry (`Batch.EntryIndex`). | `TestChangesOfOneBatchKeepTheIndexesOfTheirEntries` |
| The coordinator dies after small shards have grown: 12 of 16 shards in full | Its successor did not know the sizes of the unmerged pieces, and took the chains for short ones. | Such totals are lower bounds. The chain is not short until a merge has measured it. | `TestNewCoordinatorDoesNotTakeAGrownChainForAShortOne` |
| A shard moves twice within 45 s: the whole shard | A new replica had no change floor until it had asked the coordinator, and so sent its state without changes. | A received state and an uploaded base set the floor, and a started node asks within 1.5 s. | `TestTransferredStateKeepsTheChangesAfterTheFloor` |

**Cost.** After a change of coordinator, each shard whose merged chain is below 128 KiB gets one merge.

**Remains.** The changes that a state transfer carries have no indexes, so the first cut after a move repeats those since the shard's last merge.
