# Long keys with a common prefix exceeded the memory budget

**Found by** an independent model that tested the core. With 220,000 keys of 16 KB that differ only in their last 20 bytes, reads took a node with `--memory 512MiB` to 757 MiB, and up to 7 s each.

**Cause.** Each such key fills a block, and its separator cannot be shortened. A file's top-level index therefore holds every second key uncompressed, while the file's size limit counts
compressed bytes. 1,000 keys gave a file of 2 MB with an index block of 8 MB. No memory account covers that block.

**Fix.** A shard with files whose keys average 2 KiB gets data blocks of 256 KiB and index blocks of 512 KiB, and its reads reserve memory for them.
Pebble fixes its block sizes when it opens, and larger ones for all shards would slow every uncached read. So the sizes are set at the start of each compaction,
which is safe only while no other compaction runs.

| 220,000 keys, 32 readers, one run each | Peak memory | Median read | Slowest read |
|---|---|---|---|
| In all slots, before | 595 MiB | 125 ms | 2,044 ms |
| After | 377 MiB | 11 ms | 96 ms |
| In one slot, before | 779 MiB | 1,365 ms | 6,789 ms |
| After | 547 MiB | 7 ms | 196 ms |

**Cost.** A node with such a shard runs one compaction at a time, and uncached reads of that shard's short keys load larger blocks. Older files keep their index until they are compacted.

**Test.** `TestLongCommonPrefixesKeepIndexBlocksSmall`.
