# Pacing background work

## Problem

A full export reads and writes as much as the disk allows, and every log sync queues behind it. The goal: with data at least four
times the memory and a disk capped at about 100 MB/s, write p99 during a full snapshot stays within 1.25 times the quiet p99, and the
export ends under saturation.

## Method

One server on an 8-core VM whose disk is capped at 100 MiB/s, with `--memory 256MiB`, 32 shards, 6,000,000 keys (1.4 GB) and one replica.
The repository is on the same disk. The SSTables are dropped from the page cache before each run. Peak resident memory in the first three runs
was 203 to 229 MB. Every run starts from the same copy, so its snapshot is a full one, of 1,202 MiB:

    stillpoint bench --dir DIR --keys 6000000 --rate 3750 --duration 25s --snapshots 1 --no-check

The VM's host had other tenants, and the quiet p99 drifted between 0.9 and 4 ms over the hour. Compare within a row only.

## Results

| Design | Quiet p99, ms | Export p99, ms | Ratio | Slowest write, ms | Export, s |
|---|---|---|---|---|---|
| Naive: flush, then copy unpaced, no writeback before the final fsync | 1.9 | 2,568 (between barriers) | 1,350 | 2,986 | FAILED after 20 attempts |
| Unpaced, with writeback every 256 KiB | 1.4 | 364 | 260 | 464 | 14 |
| Paced | 2.07 | 4.04 | 1.95 | 14 | 44 |
| + readahead limited to 256 KiB | 1.20 | 1.60 | 1.33 | 23 | 18 |
| the same, repository in memory | 1.20 | 1.56 | 1.30 | 5 | 19 |
| the same, and the data cached | 0.88 | 1.15 | 1.31 | 3 | 13 |
| the same on disk, steps of 32 KiB throughout | 0.97 | 8.73 | 9.0 | 36 | 19 |
| + first ceiling of 48 MiB/s (three runs) | 2.65, 2.53, 3.98 | 2.24, 2.59, 3.77 | 0.85, 1.02, 0.95 | 13 | 44, 47, 26 |
| the same, export steps of 32 KiB (not kept) | 2.17, 3.04, 3.97 | 2.40, 3.33, 2.33 | 1.11, 1.10, 0.59 | 9 | 46, 45, 43 |
| **+ a separate queue for maintenance (current)** | 3.50 | 2.71 | 0.77 | 7 | 39 |

The last seven runs meet the goal, but they fell in a noisy period: a ratio below 1 is noise, and a quiet p99 of 3 ms would hide the 0.4 ms
that the export added in the calm period. That the current design stays under 1.25 on a calm disk is likely, since it runs at half the rate or
less, but not shown. I did not record why the naive design's attempts failed. The barrier held writes for under 0.1 ms in every run.

## What I learned, in order

1. **Plain AIMD congests too often for a p99.** In a virtual-time model of a capped disk (`go test -v ./internal/pace`), it gave 1.79 times
   the quiet p99 at 74 MB/s. Remembering the congested rate as a ceiling, and ending a bad window early, gave 1.06 at the same rate.
   Unpaced was 60.
2. **The kernel undid the pacing.** The model passed and the real disk gave 1.95, with the rate stuck near 28 MB/s. Pebble switches a scan to
   `FADV_SEQUENTIAL`, and `read_ahead_kb` was 8192, so smooth reads became bursts of many megabytes. With Pebble's own readahead, the
   export was both less intrusive and 2.5 times faster.
3. **The rest was not I/O.** Without any disk traffic from the export, the ratio was still 1.31, at about 100 MB/s. So CPU or garbage
   collection matters, and only a lower rate helps.
4. **Smaller steps made it worse.** They kept the mean latency low until the cap's burst allowance ran out, so the controller found the limit
   by stalling (the other 5 s intervals of that run had a p99 of 1.0 to 2.3 ms). A short export should not search for the limit at all: the
   ceiling now starts at 48 MiB/s, twice what an hourly full export needs at the customer's size, and grows by 0.5% a second.
   The cost: in the model of a 1 GB/s disk under load, the mean rate fell from 505 MB/s to 96 over four minutes, which slows replica
   transfers too. A node without foreground writes is not limited.
5. **The floor was not a floor.** At `--peak`, flushes and three compactions shared one queue with the export (in its 32 KiB variant), which wrote 639 MiB in about 290 s
   before I stopped it. With separate queues it ended in 82 s, beside 227,000 writes/s on a saturated disk; the p99 went from 68 to 94 ms.

## Not measured

The random flush and compaction thresholds that de-synchronize nodes, the pacing of deletions, and three replicas on capped disks.
