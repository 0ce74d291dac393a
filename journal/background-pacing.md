# Pacing background work

## Problem

A full export reads and writes as much as the disk allows, and every log sync queues behind it. The goal: with data at least four
times the memory and a disk capped at about 100 MB/s, write p99 during a full snapshot stays within 1.25 times the quiet p99, and the
export ends under saturation.

## First version: one server

One server on an 8-core VM whose disk is capped at 100 MiB/s, with `--memory 256MiB`, 32 shards, 6,000,000 keys (1.4 GB) and one replica.
The repository is on the same disk. The SSTables are dropped from the page cache before each run. Peak resident memory in the first three runs
was 203 to 229 MB. Every run starts from the same copy, so its snapshot is a full one, of 1,202 MiB:

    stillpoint bench --dir DIR --keys 6000000 --rate 3750 --duration 25s --snapshots 1 --no-check

The VM's host had other tenants, and the quiet p99 drifted between 0.9 and 4 ms over the hour. Compare within a row only.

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
| + a separate queue for maintenance | 3.50 | 2.71 | 0.77 | 7 | 39 |

The last seven runs meet the goal, but they fell in a noisy period: a ratio below 1 is noise, and a quiet p99 of 3 ms would hide the 0.4 ms
that the export added in the calm period. That this design stays under 1.25 on a calm disk is likely, since it runs at half the rate or
less, but not shown. I did not record why the naive design's attempts failed. The barrier held writes for under 0.1 ms in every run.

### What I learned, in order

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

## Where the remaining latency comes from

Three nodes on one machine, with the repository on the logs' disk; 3.5 M keys, 10,000 writes/s. A full snapshot raised p99 to 1.5 times
quiet. I suspected bursts: CPU steps, writeback, or the directory syncs. To cancel drift, a temporary build switched its setting every
400 ms during continuous full exports, and writes were grouped by setting. 32 cores, two runs, p99 in ms; a third run, on a contended
host, had 20 ms while paused.

| Export per node | Paused | 8 MiB/s | 16 | 16, writeback per 64 KiB | 48 | 48, per 64 KiB | 48, per 1 MiB | 48, nothing written | The same, 32 KiB steps |
|---|---|---|---|---|---|---|---|---|---|
| Run 1 | 4.5 | 5.2 | 5.0 | 5.9 | 8.7 | 7.4 | 6.0 | 5.9 | 5.5 |
| Run 2 | 3.8 | 4.7 | 4.8 | 5.5 | 6.1 | 5.4 | 5.5 | 4.9 | 4.7 |

There is no burst to remove. The cost follows the rate, and about half of it remains without any write. Smaller CPU steps gain about 6%, and
were kept. On 8-core VMs a fixed 200 MiB/s gave 6.2 to 13.4 ms, the controller 3.6 to 5.8 and 16 MiB/s 2.6 to 5.4.

The same experiment by snapshot, on 12 nodes at 45,000 writes/s, ran on a contended host (p99 13 to 22 ms). Without the fsyncs of the
directories, or without any fsync, increments were no less intrusive beyond the noise, so the directory driver was not changed. The ratio to
the p99 between snapshots was 1.07, 1.21 and 0.99 as it was, and 1.02, 0.97 and 0.98 at 6 MiB/s in 16 KiB steps.

**Decision: a slow start per export** (5b462b6). The controller cannot see a cost of 10% in a 100 ms window, and a small export does not need
speed. The limit is 4 MiB/s plus the bytes done per 15 s. A second, averaged signal at 1.1 times the quiet sync latency restrains long exports.

| `peers/snapshot/stillpoint`, 8-core VM, alternating | Quiet p99, ms | Export p99, ms | Duration, s |
|---|---|---|---|
| Before | 2.20, 2.06, 2.09, 2.30, 2.02 | 3.76, 3.39, 3.10, 3.34, 2.69 | 5.8 to 9.1 |
| Slow start | 2.24, 1.97, 2.19, 1.14, 2.11 | 2.70, 2.60, 2.98, 2.16, 2.68 | 24.9 |

The price is a small full snapshot that takes four times as long under load.

A quarter of the `windows/reads` scenario (3 nodes, 90 shards, 250,000 keys, 12,500 operations/s of which a tenth are reads, 30 checked snapshots),
alternating on two 8-core VMs. Each figure is the export-window p99 divided by the p99 between snapshots:

| | Writes | Reads | Write p99 in the export window, ms |
|---|---|---|---|
| Before | 1.44, 1.23, 1.69, 1.39 | 1.67, 1.48, 2.36, 2.17 | 6.4, 7.9, 6.0, 7.4 |
| Slow start | 0.97, 1.10, 1.12, 1.06 | 1.02, 1.19, 1.23, 1.16 | 5.9, 5.0, 4.3, 4.7 |

Writes are at the goal of 1.1, and reads still miss it.

The slow start also took over the job of the slow ceiling, which was to keep a short export from finding a capped disk's limit. So the
ceiling now doubles in 8 s except for the minute after congestion. In the model of a 1 GB/s disk, a one-minute transfer averages 495 MB/s at
1.07 times the quiet p99, and a four-minute export 609 MB/s (96 before). The test expects 300 MB/s again. No real fast disk was measured.

## Three replicas on separate machines

Three 4-core VMs with a 2 ms round trip, each with its disk capped at 95 MiB/s (100 MB/s), `--memory 384MiB`, and a memory cgroup of 512 MiB that
includes the page cache. Each holds 10 M keys (2.24 GB, 4.2 times the cgroup) in 90 shards. The generator and SeaweedFS have a 2-core VM each.
Four such clusters ran at once. All snapshots are deleted before each run, so each is full, of 2,004 MiB:

    stillpoint bench --admin HOST:7002 --keys 10000000 --rate 5000 --duration 20s --snapshots 1

| Design | Quiet p99, ms | Export p99 / quiet p99 | Slowest write, ms | Export, s |
|---|---|---|---|---|
| **Current**, 8 runs | 10.2 to 17.5 | 0.71, 0.96, 0.98, 1.04, 1.05, 1.08, 1.10, 1.19 | 22 to 116 | 42 to 50 |
| Without the slow start | 11.1, 11.7 | 1.06, 1.05 | 24, 39 | 37, 32 |
| S3 parts sent at the link's speed, as before | 11.8, 11.4 | 2.46, 0.96 | 98, 508 | 42, 46 |
| Naive: flush, then export unpaced, all members at once | 15.4, 17.0, 45.8 | 1.08, 1.11, 0.41 | 102 to 116 | 22 |
| Current, `--peak --concurrency 1024` (102,000 writes/s) | 22.2 | 1.10 | 158 | 56 |
| The same with uniform keys (83,000 writes/s) | 27.9 | 2.58 | 122 | 59 |

Every snapshot completed at the first attempt, and no write failed. Three were checked against the history, and passed. The 0.71 followed
the saturated runs, whose compactions raised its quiet p99. In the last row the p99 stayed at 77 ms after the export.

- **The S3 driver undid the pacing**, as the kernel had: it collected 8 MiB and sent it at once. The request body is now paced too.
- **The naive design did little harm here**, which I had not expected. The small S3 server limited it to 31 MB/s per node.
- **Hold time does not depend on the data.** The longest hold had a median of 3.1 ms (at most 5.3) in 15 snapshots of 10,000 keys, and of
  2.3 ms (at most 5.9) in the 17 snapshots above.

A fifth cluster had an 8-core S3 server that stored in memory, and a 3 ms round trip. There the current design gave 1.04, 1.11 and **1.36**, in 43 to 47 s,
alternating with the naive one at 1.09, 1.35 and 1.35, in 13 s. So 10 of 11 runs meet the goal. In the one that does not, the quiet p99 was low (9.8 ms)
and the p99 stayed at 17 ms after the export, which suggests drift but does not prove it.

### One capped disk for everything

With S3, an export only reads the node's disk. The storm appears when it also writes there. Two 8-core VMs each ran three servers and a
directory repository on one disk capped at 95 MiB/s, in one cgroup of 1.5 GiB, with the same data and command.

| Design | Quiet p99, ms | Export p99, ms | Ratio | Export, s |
|---|---|---|---|---|
| Current | 3.1, 2.5, 5.1, 5.9 | 9.6, 5.6, 8.6, 8.8 | **3.1, 2.2, 1.7, 1.5** | 44 to 49 |
| Naive | 2.3, 2.5, 4.5, 4.1 | 2,900, 1,210, 1,198, 890 | 218 to 1,263 | 24; one attempt aborted after 15 s without progress |

This **misses** 1.25. In three of the runs, p99 rose after about 30 s, when the three exports together neared the cap, and then reached 10 to 34 ms in many seconds.
My guess is that each pacer keeps probing: congestion below twice the floor does not lower the ceiling, and each node has only a third of the disk.

## De-synchronization

Two such clusters took 25,000 inserts/s for 400 s, from empty, one of them with fixed thresholds. A node counts as busy in a second in which
its engine wrote more than 12 MB. One run each.

| Thresholds | Time busy, by node | All three busy | If independent | p99, ms | Median p99 of a second: no node busy, all busy |
|---|---|---|---|---|---|
| Random | 76, 70, 64% | 57% | 34% | 28.2 | 29.2, 26.9 |
| Fixed | 73, 75, 76% | 72% | 42% | 27.1 | 24.6, 26.5 |

The random thresholds separate the nodes only a little: replicas with the same writes owe the same compactions at about the same time.
Wider ranges were not tried, because latency did not depend on how many nodes were busy. Pacing does the work.

## Deletion

`snapshot delete` of 2 GB from a directory on the log's disk (ext4 with `discard`) was paced, at four packs a second, and still raised p99
from 1 ms to 13 to 30 ms for two seconds in each of six runs. One unlink of 256 MiB stalls the disk that long. In a script that only synced a log
beside the deletion, p99 was 22 and 27 ms with unlink, 2.7 and 4.0 when the file was truncated by 16 MiB at a time, 3.2 and 2.8 by 4 MiB, and
1.2 and 2.7 when idle. The driver now unlinks the file and then truncates it by 8 MiB, unless it has another hard link (f80b0ec).

On a 4-core VM, three alternating runs then gave a p99 of 1.7 to 2.0 ms in the worst second, against 20 to 24 ms with unlink and 0.7 ms quiet. The
deletion takes 3.1 s instead of 2.0.

## Known limit: increments of uncached keys

A point read that waits for the disk is charged as 2 KiB, so the floor exports about 7,000 such keys a second, twice a leader's 3,750 writes/s at the
customer. At 11,250 uniform writes/s on a busy machine, consecutive increments took 4, 9 and 33 s: each was slower than the changes arrived.
A lower charge was not tried, because at the floor these reads already take about 60 MB/s of the disk.

## Not measured

The deletion of Pebble's obsolete files, which have at most 64 MiB, and reads on a node without writes, whose exports are not paced.
