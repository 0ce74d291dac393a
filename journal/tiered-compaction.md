# Tiered compaction, and the engine's cost of a transfer

## Problem and roofline

The engine took a third of a transfer's CPU time, and its writes per transfer rose fivefold in the first two minutes of a run.
A transfer adds an id and a journal key. Both are written once, and both are spread over all slots, so each flush overlaps all files of its shard.
Pebble merged every three to five flushes into a level of 256 MiB, and that level into one ten times as large.

The roofline is about 1.4 µs on each replica for the writes and their sort, and 1.7 µs for storing them.
With 200,000 accounts, the bound on the replay makes a node flush about every 10 s. I left that bound alone, because it is the restart time.

## Options

| Option | Decision |
|---|---|
| An append-only store for ids and journal keys | Not built. A journal key looks like any other key, and a second store needs a format, a rollback, and its own checkpoints, scrub and repair. |
| Ids ordered by bucket, then slot | Not built. A bucket lasts hours, and journal keys gain nothing. |
| Tune Pebble: 16 flushes per compaction, a ratio of 4 between levels | Not built. By calculation, it saves about 40% of the rewrites. |
| A key prefix for each run, merged by the engine | Not built. It changes the format and every read. |
| **Size tiers inside level 0** | Chosen. The files and the manifest are what Pebble writes anyway, so 0.2.1 opens them. |

## Design

One rule selects a merge: adjacent runs of a group are merged once together they are 4.5 to 6.5 times as large as the largest of them.
The largest stack moves to Pebble's levels when the filters of level 0 take a third of the block cache, or when its files take
four times the engine's memory or an eighth of the free disk. Beyond that size, Pebble's levels still add rewrites, but for much larger inputs.

Pebble can run such a merge, but has no method to select one. `pebbleutil/level0_compaction.go` uses two of its private functions and
some private fields. **That is the price:** an upgrade of Pebble must recheck that file. `TestMergesInLevel0KeepTheNewestAndThePinnedVersions` fails if no merge runs.

A group now has up to 16 runs instead of about 6. So filters in level 0 have 16 bits for each key, a read searches only its own group's files,
and a group whose scans have cost a quarter of a merge gets one.

## Results

`go test ./internal/storage -run xxx -bench Payments -benchtime 4800000x`, without cgo. It is a fifth of one node, for 20 minutes of 20,000 transfers
a second, without evidence or expiry. The figures include about 0.7 µs for generating the keys. Four cores of a busy machine, two runs at a time.

| For one transfer on one replica | CPU, µs | Bytes written | Bytes stored | Allocations |
|---|---|---|---|---|
| Before | 16.0; 22.6; 22.2; 17.6 | 530; 801; 814; 635 | 63 to 64 | 2 |
| Tiers alone | 10.6 | 221 | 67 | 2 |
| And the changes below | 9.3; 9.2; 9.1; 8.8 | 221 to 224 | 66 to 67 | Under 1 |

The last three runs of a row had 4.6, 4.8 and 5 million transfers. The old code drew its threshold at random, which probably explains its spread.

| Change, from the profiles of the first runs | Before, µs | After |
|---|---|---|
| Files and id filters indexed by group | 1.33 | 0.28 |
| Radix sort, 8 bytes of the key at a time | 0.64 | 0.29 |
| The refresh of the row cache reads only entries that it may need | 0.39 | 0.25 |

**The roofline is missed by a factor of three.** Of the 9 µs, merges take 2.9, the flush 2.2, reads and writes 1.6 and the change log 0.4.
Pebble's writer and merging iterator are most of the first two.

On a cluster at 10,000 transfers a second, keeping read rows through their flush cut the reads of files in the first 30 s from 2.0 to 0.8 for each transfer (one run each).
Its profile had 1.8% for reading the expiry index, which now reads ahead, and 2.4% for measuring shards for backup, which now seeks past the evidence.

## What it costs

The same benchmark then reads the files that it has left. Three runs each, CPU µs.

| | Before | After |
|---|---|---|
| Get of an uncached key | 9.8; 12.4; 12.3 | 11.7; 12.1; 11.5 |
| First scans of 20 keys | 79; 71; 120 | **149; 154; 167** |
| First scans of 1,000 keys | 270; 230; 276 | **306; 367; 326** |
| Scans of 20 keys, once scans have caused a merge | 29; 27; 30 | 28; 53; 32 |
| Scans of 1,000 keys then | 233; 232; 240 | 193; 221; 179 |

So the first scans of a group are slower. After these runs I made the merge start four times as early, which is after about 400 scans of a group of this size.
Overwritten and deleted values also stay on the disk longer, within the limits of level 0.

In `BenchmarkWrite`, 10 million uniform writes took 0.85, 0.75 and 0.71 µs each before, and 0.68, 0.77 and 0.71 after. With 3 million, beside other tests,
they took 0.82, 0.74 and 0.64 before, and 0.74, 0.88 and 0.84 after. Inserts then took 1.86, 1.74 and 1.41 before, and 1.12, 1.33 and 1.31 after.

## SETs after transfers

On 32 cores, with 3 nodes, 90 shards and ids kept for 2 s: 14 s of the ledger load with 8,192 in flight, then three runs of 5 s of peak SETs.

| Code | Millions of SETs a second | One node's engine writes in those runs, MB | Its mean log sync, ms |
|---|---|---|---|
| d1f43de | 0.70; 1.14; 0.99 | 950; 890; 530 | 3.7; 4.2; 5.2 |
| | 0.71; 0.97; 1.13 | 1,210; 320; 470 | 3.1; 6.8; 7.7 |
| 3e22403 | 0.76; 1.10; 0.95 | 770; 1,000; 920 | 3.3; 4.4; 5.0 |
| | 1.17; 0.53; 0.51 | 1,290; 670; 210 | 3.3; 8.2; 10.8 |

The node flushed only about 1 GB of memtables in the three runs, and hardly ever stalled. Compactions took 17 to 28% of its CPU time, and garbage collection 2 to 5%.
Each few flushes of SETs rewrote the level that held the transfers' write sets. The three nodes share one disk, and the two slowest runs had the slowest syncs.
Tiers no longer rewrite a large run for a few small ones, but **I have not repeated these runs with them.**

## A sustained run

`measure.py soak --memory 512MiB --window 45 --windows 8 --bench "--rate 7000"`, one run on four cores that the generator shared. The last window includes the end of the load.

| For each transfer | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| CPU, µs | 418 | 442 | 462 | 447 | 459 | 436 | 460 | 497 |
| Engine writes, bytes | 1,447 | 2,726 | 4,599 | 4,346 | 3,560 | 4,031 | 4,439 | 3,962 |
| Mean latency, ms | 16 | 31 | 41 | 48 | 35 | 71 | 50 | 36 |

The cost levels off, at about 3.4 bytes written for each one stored. The cores were saturated, and the p99 of the whole run was 1.9 s, so it does not show
whether the p99 levels off. The sstables still grew by about 1,200 bytes for each transfer. With this little memory, a transfer also read files 2.6 times.
