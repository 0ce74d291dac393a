# Reads from disk

## Problem

A production node holds about 13 times its memory, so most reads miss the tables and the row cache. Half SET and half GET on data
4.4 times `--memory` gave 7,200 writes per CPU-second and a GET p99 of 265 ms. That p99 is mostly the queue of a closed loop with
16,384 outstanding operations, so the cost per read is the figure to lower. The roofline is one block read and one checksum.

A profile and a reading of the code found five causes:

| Cause | Evidence |
|---|---|
| Pebble's `Get` opens an iterator in every level and sublevel before it asks the filter | 40% of the CPU at 10 sublevels; 22 sublevels under sustained writes |
| Without cgo, every block that misses the cache is a Go allocation, and displaces index blocks | A third of the bytes read were index blocks |
| A connection read its pipeline one key at a time | 18,000 cold GETs/s from a disk that does 40,000 |
| An apply worker that waited for the disk kept its slot, and none replaced it | `TestBlockedDiskReadsDelayNeitherOtherGroupsNorAHold` hangs without the fix. The gate was never affected. |
| Pebble keeps 1,000 files open, which is 64 GB | By reading; no run was that large |

The benchmarks had built the server with cgo, and releases are built without. They now build like a release.

## Design

- **`fileSet`.** After each ingestion and compaction the engine lists Pebble's files. A point read finds the candidate of each level by
  binary search, asks a resident Bloom filter, and opens an `sstable` iterator only where that matches. Range tombstones, virtual
  files, old snapshots and every error go to Pebble's `Get`. `TestFileSetAgreesWithPebble` compares the two.
- **One read in 16 fills the block cache.** Pebble's reader either caches all blocks of a read or none. Sampling admits index blocks
  and hot data without decoding the index here. The block cache grew from a quarter to three eighths of the engine's memory, at the
  row cache's expense.
- **`Prefetch`** loads a pipeline's cold keys into the row cache concurrently. The reads then run in order as before, so the order
  of a connection's commands needed no new argument.
- **A reading apply worker is replaced,** up to 128 at a time.
- **Up to four flush writers, and up to eight compactions,** when the tables or level 0 fill.
- **A pin's flushed tables are charged to the row cache.** Charged to the flusher, they would let a snapshot cause flushes and block writers.

## Results

8-core VMs, alternating runs, all values shown. *Before* is 40a0fa8 and *after* ad1852d. The speed of one VM drifts by up to a factor
of two, so only figures in one row compare.

| `go run ./benchmarks` | Figure | Before | After |
|---|---|---|---|
| `workloads/larger-than-memory` | Writes/s, and as many reads | 50,400; 43,800; 39,000 | 82,200; 99,100; 92,000 |
| | Writes per CPU-second | 7,360; 6,270; 5,530 | 11,700; 14,200; 13,100 |
| | GET p99, ms | 1,068; 990; 1,188 | 414; 249; 357 |
| | SET p99, ms | 56; 57; 58 | **426; 152; 210** |
| `workloads/insert` | Writes/s | 247,000; 282,000; 304,000 | 319,000; 365,000; 369,000 |
| | p99, ms | 245; 217; 235 | 166; 161; 152 |
| `workloads/get`, in memory | Reads/s | 652,000; 640,000; 721,000 | **624,000; 627,000; 686,000** |
| `-gigabytes 3 -phase 4s large-data/cold` | GET p99 at 11,250/s beside as many SETs, ms | 79; 66; 5.7 | 1.0; 5.2; 2.3 |
| | INCRBY p99 at 11,250/s, ms | 9.1; 17; 4.0 | 10; 6.8; 6.5 |
| | TXN p99 at 3,750/s, ms | 29; 39; 8.5 | 24; 15; 7.5 |
| | Peak GETs/s | 14,900; 18,200; 19,000 | 39,300; 44,400; 42,700 |
| `-gigabytes 6 -phase 8s large-data/node`, one run | Peak GETs/s after sustained writes, files in the page cache | 34,200 | 157,000 |
| | Write amplification; writes/s in the last phase | 4.4; 423,000 | **5.0; 408,000** |

SET p99 in the mixed loop rose: writes run twice as fast, now wait for flushes, and hold part of the loop's queue. The gain of
INCRBY and TXN on this fast disk is within the noise. `large-data/cold` evicts the engine's files from the page cache every 100 ms.

### Each change alone, and what was rejected

Medians of `workloads/larger-than-memory` in writes per CPU-second, unless stated.

| Change | Without | With | Decision |
|---|---|---|---|
| `Prefetch` and replaced workers, before `fileSet` | 8,370 | 7,410 | Kept. It costs a tenth when the page cache has the data and the CPU is saturated, and doubles reads from disk. |
| `Prefetch`, after `fileSet` (two runs against three) | 13,300 and 15,600 | 13,100 | The same |
| Sampled cache filling (4 KiB blocks with, 8 KiB without) | 12,500 | 15,100 | Kept |
| Four flush writers; inserts/s | 300,000 | 334,000 | Kept |
| Six compactions instead of three; inserts/s and p99 | 334,000; 158 ms | 341,000; 139 ms | Kept, scaled by the depth of level 0 |
| 4 KiB blocks: before `fileSet`; after | 7,160; 14,900 | 8,820; 15,100 | Rejected: no gain is left, and the index doubles |
| 8 KiB index blocks | 15,100 | 13,900 | Rejected |
| No compression, before `fileSet` | 7,160 | 7,910 | Rejected: within the range, and real values compress |
| Unpaced compactions from 6 sublevels instead of 12: before `fileSet`; after (two runs) | 7,410; 14,900 | 9,240; 15,900 and 16,600 | Rejected: little is left, and pacing protects the log's syncs |
| A quarter of the base level's size, before `fileSet` | 5,430 | 5,730 | Within the noise |

Value separation was not tried. The first cold benchmark put three replicas on one VM's disk, which saturated it and measured only queues.

## A node with 12 GB

Commit 084505c, 8-core VMs, one replica, `--memory` 880 MiB.

| `-gigabytes 12 large-data/cold`, three runs | p50, ms | p99, ms |
|---|---|---|
| GET at 11,250/s | 0.62; 0.80; 0.82 | 1.6; 4.6; 4.1 |
| SET at 11,250/s, beside it | 0.95; 1.2; 1.2 | 1.9; 4.8; 4.6 |
| INCRBY at 11,250/s | 1.1; 2.6; 1.5 | 2.6; 12; 3.9 |
| TXN at 3,750/s | 7.1; 5.8; 3.7 | 33; 30; 7.9 |

| `-gigabytes 12 large-data/node`, one run | Result |
|---|---|
| Uniform overwrites for 60 s | 603,000/s at first and 451,000/s at the end, at a p99 of 22 ms; 18.4 GB on disk |
| Write amplification in the last 30 s | 4.1, and still rising: this is not a steady state |
| Three incremental snapshots at 3,750 writes/s and as many reads | Longest hold 0.14 ms; write p99 2.1 ms quiet, 2.6 at the barrier, 2.4 during export; all passed the checker |
| Peak resident memory | 780 MiB |
| Full snapshot, idle | 156 s, and 235 s on another VM |
| Restart after SIGKILL | Not reached within the time limit; 4.3 and 4.5 s with 6 GB |

## Readahead of a scan

A full export of files that were not in the page cache ran at 51 to 77 MB/s, against 125 to 160 MB/s with cached files. Pebble asks the kernel for
256 KiB only when it reads the first block of that range, so the scan waited for the disk once per range. The engine now asks for twice the range.
An idle node on an 8-core VM exported 3.4 GB after `drop_caches`, alternating: 51.2, 41.7 and 46.5 s before, and **33.5, 32.5 and 33.2 s** after
(73 to 102 MB/s). The kernel's own readahead was not tried: it can be megabytes, which defeats the pacer. Compactions get the same readahead, and the
effect on the log's syncs on a capped disk was not measured.

## A node with 48 GB

`-gigabytes 48 -repository-parent /dev/shm large-data/node` at 3e557da, on the idle 32-core machine, `--memory` 3,521 MiB, one run.

| Figure | Result |
|---|---|
| Generating and restoring the data | About 110 s |
| Uniform overwrites, six phases of 10 s | 784,000; 626,000; 630,000; 778,000; 782,000; 773,000 a second |
| The last phase | p99 9.3 ms, slowest 21 ms; 57.9 GB on disk; write amplification 1.85, far from a steady state |
| Peak GETs/s | 31,600. A restore leaves its files out of the page cache, so these probably all read the disk. |
| Full snapshot | **Not finished** after about 415 s, when my time limit ended the run, so below 116 MB/s |

Hold, increments, resident size and restart come after that snapshot in the scenario, and so were not measured at this size. The limit assumed
200 MB/s, which was a wrong guess. An export is one goroutine, and at 100 MB/s a node that leads 75 GB needs 13 minutes.

## Open

- Replay after a crash repeats the disk reads of up to 2 GiB of log. For INCRBY alone that would be over ten million reads, or about five
  minutes at 40,000 a second (extrapolated). Flushing after a number of reads would bound it, at the price of more compaction.
