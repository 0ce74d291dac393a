# 2531: The dump of a damaged last replica omits intact keys (open)

**Found by** an independent model that checked the promises on the final code. 0.3.0 has the first two faults too.

**Symptom.** With one flipped bit in a table of 200 keys, `shard recover` erased the replica, and 593 of 3,200 acknowledged keys were neither dumped nor served, although their table was intact (2 of 2 runs).
Two flipped bits in one slot lost 2,121 of 3,020. One in a dense table lost only the 8 keys of its block.

**Cause.** The dump scans the merged tables once from each end of a slot. A bad block of a sparse table hides the intact tables in its whole key range, and nothing reads between two bad blocks.
Bug 2530 keeps the files of a kept generation after such a dump. A halted replica is still erased.

**Related.** If the bad block holds the replica's descriptor, the dump fails at its pin of the change log, and `shard recover` never ends (3 of 3). A sparse bad block also makes the dump of 3 MB take over 45 s (4 of 4).

**Not tried.** After any damage, link the group's tables into `damaged/` before the erasure, or read each table by itself. The descriptor's case must wait for that, because its dump would be empty.

**Test.** recovery `TestKnownIssueDumpOmitsTheIntactKeysBetweenTwoDamagedBlocks`, on a model of the blocks. The descriptor's case has none.
