# Incremental export

## Problem

A full hourly copy of 30 TB is 720 TB a day. A snapshot should upload at most 1.5 times the changed bytes, in a time that
does not grow with the data; 500 of them at most 3 times; and a restore should read at most twice the live data.

## Finding the changes

`BenchmarkAlternatives` is in commit 57bf3be and was removed in 963a19c. It takes 40 snapshots, each after changing 1% of the
keys (227-byte records), and flushes before each. One run on a busy 32-core machine, so times are rough and bytes are not.

| Per snapshot | 400,000 keys, uniform | zipfian | 4,000,000 keys, uniform | zipfian |
|---|---|---|---|---|
| **Change log**: uploaded / changed bytes | 0.95 | 0.95 | 0.96 | 0.96 |
| ms, whole export | 50 | 51 | 342 | 392 |
| **Version-filtered scan**: read / changed bytes | 6.0 | 5.1 | 4.4 | 4.3 |
| ms, scan only | 17 | 13 | 98 | 97 |
| ms, without skipping blocks | 187 | 144 | 2,787 | 2,803 |
| **Hard-linked checkpoint**: new files / changed bytes | 10.7 | 6.9 | 7.8 | 6.6 |

- Checkpoints upload compaction's write amplification. They also force a flush, tie the format to Pebble, and start again from
  nothing when the leader changes, because each replica has other files.
- I expected the filtered scan to lose clearly, and it was about three times faster than the change log's point reads (though its
  time excludes compression and upload). It skips almost everything while the changes are still in their own files. It lost on
  other grounds. Pebble shows a block property collector only keys, so versions must be in the keys, which means MVCC and
  garbage collection on the write path. Deletions must stay as visible tombstones. And after a compaction it reads whole levels.
- My first run of that comparison showed the filter reading 115 times the changed bytes. That was a bug in the experiment: the
  collector got no values, so it never skipped a block. The table uses versions from a side array.

The change log costs nothing on the write path: the write-back table already has each changed key once, and a flush stores
the sorted list. My first limit for it was half of the group's size. A log is always full in steady state, so that would
have cost up to 50% more disk; it is now an eighth.

With a fixed 44,800 changed keys (`BenchmarkIncrementalExport`, 16 shards, busy machine, mean of 3), the export took 583 ms
(uniform) and 439 ms (zipfian) on 448,000 keys, and 328 and 351 ms on 4,480,000. It uploaded 0.95 times the changed keys
and values, because keys share prefixes.

## Re-basing and merging

Re-basing when the increments reach θ times the data costs 1 + 1/θ per changed byte, and the restore bound needs θ < 1. That leaves
less than 1 for merges, which a limit of 64 pieces forces at low rates of change. So each byte may be merged about once: a merge
takes only the newest, similarly small pieces. It exports the changes since an older piece from the pin, so it reads nothing from
the repository and needs no decryption key. θ is 0.7 to 0.97 and the length limit 48 to 64, by a hash of shard and base.

`go test ./internal/export -run xxx -bench Series -benchtime 1x`: 500 snapshots after the first, 32 shards of 4,000 keys. These are pack
bytes, without shard tables and manifests. "Queue" inserts new keys and deletes the oldest, and a deletion counts as its key only.

| Uploaded / changed bytes, by keys changed per snapshot | 0.1% | 0.3% | 0.5% | 1% | 5% | Largest snapshot / live bytes |
|---|---|---|---|---|---|---|
| Uniform | 1.84 | 2.35 | 2.43 | 2.24 | 1.98 | 1.63 |
| Zipfian | 1.57 | 1.85 | 1.76 | 1.81 | 1.98 | 1.60 |
| Insert only | 1.87 | 1.84 | 1.84 | 1.83 | 1.82 | 0.95 |
| Queue | 1.78 | 2.68 | 2.58 | 2.64 | 1.92 | 1.60 |

At 1%, the largest single upload was 10% of the data for updates and 21% for the queue. With only 16 shards the queue reached 34%,
above the 30% that I had first written into the unit test: random limits let several shards coincide. Since 5b462b6 a member postpones
merges and re-bases, up to the upper ends of their ranges, once it has rewritten an eighth of its shards. With 16 shards the largest upload is now
12.7% for the queue and for updates, and the test allows 30% again. The uniform row changed by at most 0.03. At 5% of change per snapshot the
upper ends come too soon, and the largest upload is 38%.
The 1.5 bound holds for a snapshot that merges and re-bases nothing, not for each one of a series.

### The live size

The rule needs the live size, which an increment does not show.

1. Comparing with the base's size misses shrinking data: delete 90%, and a restore reads 10 times the rest.
2. Subtracting an average record per tombstone re-bases queues and hot small counters far too early. So the estimate only triggers
   a local scan, whose result is stored in the piece. That also lets insert-only shards avoid re-basing altogether.
3. A test then shortened only the large values, and a restore read 2.84 times the live data: the removed records were above
   the average. A scan now also runs after each eighth of the records has changed, at 8 scanned records per change. Within one such
   eighth the bound can still be exceeded.

## Speed of a full export

`go test ./internal/export -run xxx -bench 'Full/^1GB'`: incompressible values, unpaced, to a directory, CPU of the whole process.
Quiet 8-core VM, three alternating runs.

| | MB per CPU-second |
|---|---|
| First version | 99, 88, 91 |
| Drop the pack's pages after writeback, so that their memory is reused | 123, 129, 126 |
| Also skip entropy coding for 15 blocks after one that shrank by under 10% | 195, 195, 197 |

A run on a busy machine gave 186 MB per CPU-second on 10 GB, which looked like a miss. It was the machine: on quiet 8-core VMs
(`-bench Full/10GB -benchtime 1x`), the same scan and writer give **249, 263 and 272** (284 to 304 MB/s elapsed). JSON documents give **172**, which misses
the goal of 200: zstd at its fastest level takes 60% of that time, and a faster codec would change the format for every reader. In a profile of incompressible values,
Pebble's iterator takes about a third, SHA-256 a sixth and writing the pack a sixth. Without cgo, every block that the scan reads is a Go
allocation and a cache insertion, and I found no option to bypass the cache.

The series figures above predate the change log's smaller limit. Their shards are small enough that it allows them more, not less.
