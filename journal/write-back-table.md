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

## The engine in 0.3

**Writes.** Each group has a *memtable*, a hash index over a pointer-free arena. A write reads nothing and overwrites
in place, so a hot key reaches the disk once per flush. A flush writes a group's records and applied index as
*sstables*, which Pebble ingests atomically. Flushes run when the memtables fill, the log needs truncation, or a
replay would take too long. Snapshots cause none.

**Compactions.** In level 0, about six sstables of similar size merge into one, so ids and journal keys are rarely rewritten.
When level 0 is full, the largest group moves to Pebble's lower levels. Frequently scanned groups merge earlier.

**Reads.** A key outside the memtables and the row cache costs one block read, if index blocks and Bloom
filters fit in memory. A new transaction id usually costs none: ids have their own filters, which get memory
first. A write that reads, such as `INCRBY`, does so on every replica, and delays only its shard.
Files whose keys average 2 KiB or more get blocks of 256 KiB instead of 8, for a small index. Their node runs one compaction at a time.

**Pins.** A *view* (one read) or a *pin* (an upload or a transfer) records the end of the arena and the current Pebble snapshot.
Entries before that end become immutable. This takes constant time and no I/O, so it fits inside the barrier. A pin stays valid when
its group is dropped or replaced, unless the group was damaged.

**Change log.** A flush hard-links its sstables before the ingestion, together with the Raft index of each record. The links keep
values and tombstones through compaction. The changes after an index are a merge of these *runs* and the memtables, and need no point read.

**Expiry index.** A flush also stores the expiring keys in order of time. An entry is checked against its key when it is due, so
the work follows the number of due keys. The index is local.

**Loaders.** A restore or a transfer builds sstables under a new key prefix. One ingestion switches the group to that prefix and deletes
the old one. A returning replica ingests the changes that it missed over its present state.

**Replay.** After a crash, a node applies the entries since its last flush. It flushes often enough that this replay needs about 3 s of
computation and 160,000 reads from disk, even if a reboot has emptied the page cache. So the time does not grow with the data, but it
does on a disk with fewer than 20,000 reads a second. Such flushes are at least 10 s apart, so a saturated node replays more.

**A nearly full disk.** The node passes its leaderships on, adds the space of its flushed Raft log to the reserve, and stores only the changes that free space or that
a majority needs. Missed writes may take three quarters of its free space, because deletions need the rest. A replica that lacks more counts toward no majority. A node also starts on a completely full disk. It deletes its unfinished files and `engine/reserve`, which holds 2 MiB or more for that purpose.
If that is not enough, it shortens the change logs. Each change log holds at most 600 flushes.
