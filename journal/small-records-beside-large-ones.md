# Small records beside large ones

**Problem.** `TestExpensiveCommandsStayWithinTheBudget` failed once: 90 s after a crash of all nodes, one shard was still under-replicated, and no log said why.

**Wrong guesses.** A stuck Raft probe, a lost report, and a state transfer at the pacer's floor. The transfers were only 250 to 300 MB.

**Cause.** On a busy machine the step took 5 to 47 s. Goroutine dumps showed followers with a backlog of 300 kB, all in `reclaimExpired`, which reads
each expired key. The test expires about 50,000 small keys in each shard, and such a read took 0.2 to 2 ms instead of 5 µs, for two reasons:

- Pebble adds a record to a block that is under 90% of its target, whatever the record's size. The few small keys of a flush therefore shared a block with the 3 MB value
  after them. One node read 21 GB of such blocks.
- A shard with long keys had data blocks of 256 KiB, for its short keys too. One node read 31 GB of those.

**Options,** as bytes read for one small key in `TestSmallRecordsAreReadWithoutTheirLargeNeighbours`:

| Change | Beside large values | Beside long keys |
|---|---|---|
| None | 697,000 | 254,000 |
| `BlockSizeThreshold` of 1% | 4,900 | 254,000 |
| Also cache the index blocks of such files | not separated | 253,000 |
| Data blocks of 48 KiB and index blocks of 1 MiB for long keys | | under 80,000 |

The second and the fourth are in. Caching gained nothing, because random keys have short separators. The cost of the fourth is a top-level index of up to a twelfth of the file
instead of a thirty-second, by calculation, for compressible keys with common prefixes of 16 kB.
