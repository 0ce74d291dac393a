# 2531: The dump of a damaged last replica omitted intact keys

**Found by** an independent model that checked the promises on the final code. 0.3.0 has the fault too.

**Symptom.** With one flipped bit in a table of 200 keys, `shard recover` erased the replica, and 593 of 3,200 acknowledged keys were neither dumped nor served, although their table was intact (2 of 2 runs).
Two flipped bits in one slot lost 2,121 of 3,020. A sparse bad block also made the dump of 3 MB take over 45 s.

**Cause.** The dump scanned Pebble's merged view once from each end of a slot. A bad block of a sparse table hides the intact tables in its whole key range, and nothing read between two bad blocks.
Each slot read the bad block again, and Pebble then searches it for the flipped bit.

**Fix.** `storage.SalvageReader` reads each table by itself, in one pass, and continues after a bad block at the separator of its index entry. If the footer, the properties or an index block
is bad, it finds the data blocks by their checksums. It merges the tables in the order of their levels. A value gets `is_uncertain` if a bad block of a newer table spans its key and that table's filter does not exclude it.
After a bad data block of such a table, it searches for the header of the next one, plain or as Snappy's first literal, and confirms it by its checksum (`pebbleutil/salvage_search.go`). It skips an unreadable page.
A value in the bad block can itself contain a block, so each key that follows gets `is_uncertain`, deletions there are ignored, and the older values in that range stay marked.
The replay of the log reads through the same reader, skips a command that contradicts the incomplete state, and from its first damaged read on marks each key that a command names, reads or writes.
Marking only the writes of the command with that read was not enough: under the payment workload, 7 of 8,228 keys had wrong balances without a mark, because the outcome of a vote carries over to later commands.

After any damage, the replica's tables are linked beside the dump before the erasure, because an `EIO` can pass. `node dump` reads such a directory. Kept replicas use the same reader.

`KeepGeneration` silently left out a replica whose descriptor it could not read, and relied on the report of that damage arriving before the erasure. It now keeps that replica.

**Cost.** The erasure of a damaged replica frees no space until the operator deletes the linked tables. With a bad footer, the file is read twice.
A table of 16 MiB with a bad footer and 64 bad pages takes 13 to 19 s of processor time, against 0.6 s without the search. The search cannot be cancelled.

**Limits.** Each failed block can cost a pass over the file, so the search ends after 64 of them in one table. Its file stays, and the older values in the remaining range are marked.
[Bug 3142](3142-salvage-gave-up-after-64-blocks.md) removed that limit.
Bugs [2690](2690-dump-drops-the-log-after-an-unreadable-entry.md) and [2691](2691-dump-does-not-mark-the-keys-of-a-lost-vote.md) cover a damaged log and a damaged vote.

**Tests.** On real processes, `TestDumpHasTheIntactKeysBehindASparseDamagedBlock` and `TestDumpHasTheIntactKeysBetweenTwoDamagedBlocks`. In storage, `TestSalvageLosesOnlyTheKeysOfDamagedDataBlocks`, which flips bits throughout
real tables, `TestSalvageContinuesAfterADamagedBlockOfATableWithoutAnIndex`, the other tests of its file, and `TestKeptGenerationHasAGroupWhoseStoredDescriptorIsUnreadable`. They replace two tests on models of the removed scan.
`TestRecoverySavesTheKeysOfADamagedSurvivor` expected the damaged key to be absent. It now expects that key to have `is_uncertain` if it is present.
