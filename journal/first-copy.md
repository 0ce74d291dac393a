# The speed of a full copy

## Problem

A first copy ran at 37 MB/s a node on virtual machines, and raised the p99 to 1.7 to 2.0 times quiet on one machine. The goal is 150 MB/s within
1.5 times. The single S3 server was blamed, without a measurement.

All runs have four nodes of 4 cores with `--memory 1GiB`, 120 shards, and 5,000 transfers/s. "Dense" is 60 million keys with incompressible values of
200 bytes, or 10 GB a node. Each figure is one run.

## What limits it

| On dense virtual machines | Measured |
|---|---|
| Network between two machines | 33 to 355 MB/s, depending on the pair |
| SeaweedFS with four gateways, all nodes uploading | 55 to 84 MB/s a node. It put nine tenths of the bytes on one volume server, despite `-dataCenter`. |
| The server without an export | 1.2 to 1.9 cores, and up to one more during a compaction. The network's tunnel comes on top. |
| An export, by profile | About 60 MB per CPU-second, over half of it in zstd's match search |
| The pacer's limit | Mostly 16 to 100 MB/s |

So S3 was not the limit at 37 MB/s. The pacer was, and with reason: at 60 MB per CPU-second, the goal needs 2.5 of the 4 cores, and the
machines were only 17 to 27% idle.

## Changes

| Change | Effect by itself |
|---|---|
| Blocks that shrink by less than a tenth are stored as raw zstd frames, and one in 33 is tried again | Writing frames fell from 65% of the export's profile to 21%. Such data can be up to a ninth larger; the copy grew from 12.0 to 12.7 GB, mostly for that reason. Compressible data gains nothing. |
| Parts use pooled chunks, charged to a memory account, which also sets how many are in flight | One allocated byte less for each uploaded one. Not timed by itself. |
| A part is sent at 1.25 times the rate at which it was written | The rewrite for continuous backup had lost the call that paced uploads, so parts left in bursts of 8 MiB again ([background-pacing.md](background-pacing.md) has their cost). The driver now needs no caller for it. Not timed by itself. |
| One worker for every 4 cores | See below |

| Dense virtual machines | MB/s a node | p99 before and during the copy, ms |
|---|---|---|
| With pooled and paced parts (c3a6654) | 28 | 33, 147 |
| Also raw frames and two workers | 33 | 198, 200 |

Neither ratio means much. The first quiet period followed a restore, and apparently preceded the first flush. In a run that switched the export between
1 MB/s and up to 160 every 4 s, the p99 of a second was 27 to 418 ms at 1 MB/s. Flushes and compactions set the p99 on these machines, with or without backup.

## Latency against rate

One idle 32-core machine, dense nodes on 4 cores each and one shared disk, SeaweedFS in memory, two workers (700316f). A temporary build set the
rate by the clock, for 4 s at a time. The figures are medians over the seconds.

| Limit, MB/s a node | 1 | 50 | 100 | 170 | 300 |
|---|---|---|---|---|---|
| p50, ms | 2.2 | 2.5 | 3.2 | 5.3 | 14.3 |
| p99, ms | 6 | 7.5 | 11.5 | 18 | 40 |

On loopback, 1.5 times the quiet p99 is reached at about 70 MB/s. With the real pacer, that copy had not ended after 65 s, so it ran below 50 MB/s.
**The goal is missed there, and no setting of the pacer would meet both halves.**

Loopback makes the quiet latency unusually short. The same set-up therefore ran again with one worker (e379b2a), on another such machine, built with
`-tags faults` and with every message between servers delayed by 1 ms. The rate is 12.7 GB over the time from request to COMPLETE.

| Limit | MB/s a node | p99 before and during the copy, ms | Ratio |
|---|---|---|---|
| Fixed at 170 MB/s | 139 | 16.4, 21.2 | 1.29 |
| The real pacer | 110 | 17.0, 23.6 | 1.39 |

On the sampled node, the pacer's limit passed 150 MB/s after 4 s, and then mostly stayed above 200. Why the copy ran at half of that was not isolated.

## What else was tried

These runs used a busy machine, 0.7 GB a node in memory, an export in a loop and a server that discards uploads. The limit alternated between 1 and 160 MB/s.

| Guess | Test | p99 idle and exporting, ms | Result |
|---|---|---|---|
| Garbage collection: without cgo, Pebble allocates each scanned block on the Go heap | A build with cgo | About 5 and 10 in both | Wrong, although collections fell from one every 2.0 s to one every 2.8 s |
| The SDK hashes each part for its signature over plain HTTP | Unsigned payloads | 5.2 and 10.6 signed; 14.1 unsigned | No gain; not kept |
| Steps of 32 KiB wake the scheduler too often | 256 KiB, with one worker | 6.6 against 7.7 exporting | No gain; not kept |
| Two workers on 4 cores (before the rule of 4 cores each) | One worker | Two: 5.3 and 19.1. One: 4.8 and 12.5, at 91% of the rate. | One worker |

What remains is spread out: of an export's 8 CPU-seconds, Pebble's iterator takes 3.7, and hashes, checksums and copies 1.8. The next step would be
to read sstables past the block cache, as the change log does. That needs its own handling of range tombstones and virtual sstables, and was not built.
