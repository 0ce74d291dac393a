# The write-back table

## Problem and roofline

The goal is 800,000 writes/s on three replicas at under 15 µs of CPU each, which leaves the engine about 2.5 µs per replica.
Pebble batches (commit 70ba097) took 7 µs for a zipfian write and 15 µs for an insert. About half was in the writer, mostly the
memtable's skip list, and the rest was flushing and compacting every version.

The least that a write needs is a hash, a copy of 230 bytes and two dependent cache misses (slot, entry). A miss costs a few hundred nanoseconds
on these VMs, so about 0.3 µs if misses overlap. Each distinct key must also be sorted and written once per flush.

## Design

- **A hash table per group, sorted lazily.** Writes never need order. Scans and flushes sort the entries added since the last one,
  outside the group's mutex, into runs that merge at a size ratio of 8.
- **Versions by address.** The arena only grows, so a view is the address of the last entry. Newer entries are overwritten in
  place, and older ones get a new version. The alternatives, which I did not build, were a read lock per group (a read from disk would
  then delay a commit inside the apply gate) and freezing the table at each pin (a layer per pin for every read). The table keeps the
  address of each open view: with only a count, one long pin plus frequent short reads would have ended coalescing for a whole export.
- **Only ingestions change Pebble.** One shared Pebble snapshot per ingestion then serves all views, and a pin takes no Pebble lock.
- **A new key prefix per install,** with a range tombstone for the old one. An excise would remove data from Pebble snapshots.
- **A sweep.** Groups are independent, so the flusher writes a few at a time.

## Results

`go test ./internal/storage -run xxx -bench Write -benchtime 5000000x` (15000x for 100 KB) and `-bench Read -benchtime 300000x`, without
cgo. One writer, 48 groups, batches of 32, 1,000,000 keys preloaded, 1 GiB of memory, a flush request every 256 MiB. CPU is that of
the whole process, including the last flush and all compactions. Quiet 8-core VM, two alternating runs.

| CPU µs per operation | Pebble batches | Write-back table | Longest batch, ms: before | after |
|---|---|---|---|---|
| Zipfian write, 200 bytes | 7.2, 7.0 | **0.70, 1.35** | 8 | 0.4 |
| Uniform | 9.9, 10.6 | 1.23, 1.18 | 7 | 1.6 |
| Insert only | 15.4, 15.8 | 3.9, 3.1 | 8 | 608 |
| Zipfian, 64 bytes | 4.6, 4.8 | 0.55, 0.54 | 2.5 | 0.5 |
| Uniform, 100 KB, 10,000 keys | 1,679, 1,667 | 427, 315 | 1,385 | 265 |
| Zipfian, 4,000,000 keys in 128 MiB | 8.5, 8.5 | 4.0, 2.4 | 2.8 | 41 |
| Get, zipfian (256 MiB for all reads) | 18.2, 16.3 | 5.3, 5.7 | | |
| Get, uniform | 24.4, 24.1 | 11.1, 10.6 | | |
| Get, absent key | 20.1, 18.9 | 10.9, 11.6 | | |
| Scan of 20 keys | 43.5, 45.3 | 35.1, 34.1 | | |
| Pin of 48 groups (elapsed) | 8.8, 7.9 | 10.9, 11.1 | | |

The writer itself takes 0.28 and 0.29 µs for a zipfian write, which is the roofline. The rest is the flush, whose cost varies by a factor of two
with the price of fresh page-cache memory. Flush steps were 32 MiB in these runs and are now 16.

The benchmark's zipfian generator maps 48 consecutive ranks to one key number in every group, so it is less skewed at the very top
than the load generator's.

Inserts and data larger than memory miss the 2.5 µs. The single flusher (sort, SSTable, write) is their limit, at about 600,000 keys/s
per node. A writer that outruns it waits for a whole step, so the longest batch is slower than with Pebble, whose skip list never let
one writer get ahead of its flushes. Throughput stays at the flusher's rate.

### Each change alone

The same benchmarks with one thing undone, one run each.

| Undone | Measure | With | Without |
|---|---|---|---|
| Overwriting in place | Zipfian, writer µs; longest batch | 0.29; 0.4 ms | 0.45; 110 ms |
| Overlapping a batch's cache misses | Zipfian, writer µs | 0.29 | 0.37 |
| Sweeping (instead, flush everything at once) | Insert, CPU µs; longest batch | 3.1 to 3.9; 608 ms | 6.8; 3,903 ms |
| 256 KiB write buffer (Pebble's is 4 KiB) | Insert, CPU µs | 3.1 to 3.9 | 5.5 |
| Row cache | Zipfian Get; uniform Get, CPU µs | 5.5; 10.8 | 10.3; 13.1 |
| 8 KiB blocks (instead, 4 KiB with a 4 KiB index) | The same | 5.5; 10.8 | 6.1; 11.9 |
| 8 KiB blocks (instead, 16 KiB) | The same | 5.5; 10.8 | 5.6; 13.4 |

### Tried without a gain

On the busy 32-core machine, one run each, side by side:

| Change | Result |
|---|---|
| No compression, MinLZ, or row-oriented instead of columnar blocks | 2.1 to 2.7 µs against 2.5, within the noise |
| Prefetching entries during a flush | 2.9 and 1.8 µs against 2.4 and 1.7 |
| Bloom filters in the bottom level, through `SeekPrefixGE` | Absent keys 11.9 → 5.6 µs, present keys 10.5 → 12.0. Rejected: at 225 GB the filters exceed the block cache, and every read would load one. |

I had assumed that reads from Pebble take about 2 µs. They take 10 once the data exceeds the block cache, which is why the row cache exists.
[reads-from-disk.md](reads-from-disk.md) has the later work on reads, and on parallel flushes.

## Checks

`TestEngineMatchesModel` runs random batches, views held across flushes, pins, installs, drops, change-log queries, restarts and crashes
with partly synced files. It has passed 1,000 seeds in three runs. Each of these mutations fails a test: overwriting under a view, keeping
cached rows after a flush, recycling a table under a view, not syncing an SSTable, and not advancing the start of a trimmed change log.

Two other such runs hung. The stacks of one showed a deadlock in Pebble's in-memory file system (`Link` takes a read lock twice
while `CrashClone` waits), not in the engine. The test now serializes those two calls.
