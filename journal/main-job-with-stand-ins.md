# The main job on 400 servers, with stand-ins and hand-overs

## The question

On 48 servers, 94% of the attempts complete beside two slow machines. But the chance that some replica set is late grows with the cluster, and so do the coordinator's work and the tail of every phase.
Only the full size shows those. **On 400 servers at 300,000 and 500,000 transfers a second, do 90% of the attempts complete, within a second, without a failed transfer, and where does the time go?**

## Method

`benchmarks/fullsize` ran on 500 cloud VMs with 4 cores each: 400 servers with 12,000 shards in three zones, 76 generators and 24 SeaweedFS servers. Traffic passes through a user-space tunnel on each VM's own cores, which is most
of the "other" CPU time below. Nothing was placed by hand, and the data fits in memory. Each figure is one run. The first run used commit 76752749. The second formed a new cluster on the same machines, with the search for leaders described below.

A round trip took 1.56 ms and a small upload 16.6 ms, and the repository took 1,145 MB/s and delivered 2,305 MB/s. A limit counts the round trips and small uploads that a phase needs in a row, and its bytes at that bandwidth.

## Results

| | Target | 0.3.1, 300,000/s | First run, 300,000/s | Second run, 300,000/s | First run, 500,000/s |
|---|---|---|---|---|---|
| Failed transfers | 0 | 0.1% | 0 | 0 | 0, in 100 s |
| Attempts that completed | 90% | 1 of 17 | 30 of 41 | 30 of 35 | 30 of 55 |
| Requests that completed, all checked | All | | 30 | 30 | 30 |
| Request to COMPLETE, median; longest, s | 1 | 8.2 at half the load | 1.46; 3.15 | 1.04; 2.42 | 1.75; 5.08 |
| Barrier-window p99, ms | 150 at the peak | | 95 | 92 | 136 |
| Quiet p99, ms | Below the floor's | 1,120 | 78 | 59 | 91 |
| Their ratio | 1.15 | | 1.21 | 1.56 | 1.49 |
| The floor's p99, quiet; in the barrier window | | 154; 235 | 98; 111 | Not run | 189; 218 |
| Leaderships that moved | | | 2,802 | 1,856 | 4,085 |

The figures of 0.3.1 are from other machines. With a recovery point every second at 300,000 a second, 13 of 17 attempts completed, and a lost site would have cost 1.9 s of writes at the median and 3.7 s at p99, against a target of 3 s.
A restore in place took 31.6 s against a limit of 3.7 s, and all 83,851,890 keys were equal to the snapshot. No check found a violation.

## Where the time goes

*Half*, *90%* and *Last* say when that share of the servers had finished. Times are medians over the COMPLETE attempts. CUT shows the holds. *Waiting for* is the share of sampled goroutine dumps with a goroutine at that site, in the half second around the phase.

### 300,000 transfers a second, first run

| Phase | Took, s | Limit, s | Half | 90% | Last | CPU, %: server / other / stolen / idle | Sent MB/s; disk busy | Waiting for | The last ones |
|---|---|---|---|---|---|---|---|---|---|
| The whole load | 85.1 | – | – | – | – | 23 / 27 / 5 / 45 | 2.12; 18% |  |  |
| **Request to COMPLETE** (30), 66.6 MB | 1.46 | 0.104 | – | – | – | 23 / 27 / 5 / 45 | 2.24; 17% | `export.WriteRanges` 10% |  |
| A wait before an attempt (11) | 0.0542 | 0 | – | – | – |  |  |  |  |
| An aborted attempt (11) | 0.442 | 0 | – | – | – | 23 / 27 / 5 / 45 | 2.06; 18% |  | 4 of 11 had lost 25% or more of their CPU time; server 47 (2×): 44% stolen, 27% idle, 0.705× the mean's received packets; server 372 (1×): 22% stolen, 36% idle, 0.868× the mean's received packets |
| PREPARE | 0.158 | 0.0031 | 0.0277 | 0.0366 | 0.0461 | 23 / 27 / 5 / 45 | 2.16; 18% | `checksum.(*Exchange).sendBatch` 17%, `export.WriteRanges` 15%, `S3` 13% | 15 of 30 had lost 25% or more of their CPU time; server 162 (2×): 37% stolen, 42% idle, 0.0461× the mean's received packets; server 0 (2×): 3% stolen, 50% idle, 0.888× the mean's received packets |
| ACQUIRE | 0.0157 | 0.0031 | 0.0093 | 0.011 | 0.0139 | 24 / 28 / 5 / 44 | 2.39; 17% | `export.WriteRanges` 27%, `checksum.(*Exchange).sendBatch` 26%, `S3` 24% | 10 of 30 had lost 25% or more of their CPU time; server 287 (3×): 12% stolen, 48% idle, 0.228× the mean's received packets; server 385 (2×): 41% stolen, 28% idle, 0.749× the mean's received packets |
| CUT | 0 | 0.0031 | 0.0157 | 0.0166 | 0.0228 | 24 / 28 / 5 / 43 | 2.42; 17% | `export.WriteRanges` 27%, `checksum.(*Exchange).sendBatch` 27%, `S3` 25% | 12 of 30 had lost 25% or more of their CPU time; server 274 (3×): 36% stolen, 27% idle, 0.664× the mean's received packets; server 295 (2×): 29% stolen, 33% idle, 0.919× the mean's received packets |
| VALIDATE | 0.0688 | 0.0016 | 0.0277 | 0.0373 | 0.0701 | 24 / 28 / 5 / 44 | 2.44; 16% | `export.WriteRanges` 27%, `checksum.(*Exchange).sendBatch` 26%, `S3` 25% | 17 of 30 had lost 25% or more of their CPU time; server 113 (3×): 40% stolen, 26% idle, 0.813× the mean's received packets; server 287 (2×): 13% stolen, 26% idle, 0.448× the mean's received packets |
| EXPORT | 0.414 | 0.0748 | 0.189 | 0.232 | 0.414 | 24 / 28 / 5 / 44 | 2.49; 16% | `S3` 10% | 17 of 30 had lost 25% or more of their CPU time; server 162 (2×): 33% stolen, 21% idle, 1.28× the mean's export uploaded bytes; server 361 (2×): 42% stolen, 18% idle, 1.34× the mean's export uploaded bytes |
| COMMIT | 0.299 | 0.0181 | – | – | – | 23 / 27 / 5 / 45 | 2.07; 18% |  |  |
| COMMIT: stage | 0.133 | – | – | – | – |  |  |  |  |
| COMMIT: decide | 0.0388 | – | – | – | – |  |  |  |  |
| COMMIT: publish | 0.123 | – | – | – | – |  |  |  |  |
| Writes held (15088 holds) | – | 0.0031 | 0.015 | 0.05 | 0.079 |  |  |  | 0 of 20 had lost 25% or more of their CPU time; server 201 (2×): 6% stolen, 18% idle, 1.59× the mean's received packets; server 1 (2×): 1% stolen, 47% idle, 0.998× the mean's received packets |

### 500,000 transfers a second

| Phase | Took, s | Limit, s | Half | 90% | Last | CPU, %: server / other / stolen / idle | Sent MB/s; disk busy | Waiting for | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The whole load | 100 | – | – | – | – | 26 / 31 / 5 / 39 | 3.17; 13% |  |  |
| **Request to COMPLETE** (30), 106 MB | 1.75 | 0.138 | – | – | – | 27 / 31 / 5 / 38 | 3.31; 12% | `export.WriteRanges` 13%, `checksum.(*Exchange).sendBatch` 11% |  |
| A wait before an attempt (25) | 0.0487 | 0 | – | – | – |  |  |  |  |
| An aborted attempt (25) | 0.638 | 0 | – | – | – | 26 / 30 / 5 / 39 | 3.14; 12% |  | 7 of 25 had lost 25% or more of their CPU time; server 220 (3×): 32% stolen, 25% idle, 0.972× the mean's received packets; server 15 (2×): 13% stolen, 43% idle, 0.682× the mean's received packets |
| PREPARE | 0.192 | 0.0031 | 0.0178 | 0.027 | 0.0716 | 27 / 30 / 5 / 38 | 3.23; 12% | `export.WriteRanges` 21%, `checksum.(*Exchange).sendBatch` 16%, `S3` 15% | 18 of 30 had lost 25% or more of their CPU time; server 0 (3×): 4% stolen, 37% idle, 1× the mean's received packets; server 203 (3×): 35% stolen, 26% idle, 0.723× the mean's received packets |
| ACQUIRE | 0.025 | 0.0031 | 0.0139 | 0.0178 | 0.0238 | 28 / 31 / 5 / 37 | 3.52; 12% | `checksum.(*Exchange).sendBatch` 34%, `export.WriteRanges` 31%, `S3` 27% | 5 of 30 had lost 25% or more of their CPU time; server 296 (2×): 39% stolen, 24% idle, 0.453× the mean's received packets; server 379 (2×): 15% stolen, 29% idle, 1× the mean's received packets |
| CUT | 0 | 0.0031 | 0.0224 | 0.0234 | 0.031 | 28 / 31 / 5 / 37 | 3.57; 12% | `checksum.(*Exchange).sendBatch` 34%, `export.WriteRanges` 31%, `S3` 27% | 7 of 30 had lost 25% or more of their CPU time; server 201 (4×): 10% stolen, 13% idle, 1.25× the mean's received packets; server 385 (2×): 43% stolen, 30% idle, 0.257× the mean's received packets |
| VALIDATE | 0.0789 | 0.0016 | 0.0309 | 0.0412 | 0.0789 | 28 / 31 / 5 / 37 | 3.56; 12% | `checksum.(*Exchange).sendBatch` 35%, `export.WriteRanges` 30%, `S3` 25% | 15 of 30 had lost 25% or more of their CPU time; server 34 (2×): 39% stolen, 22% idle, 0.501× the mean's received packets; server 353 (2×): 45% stolen, 15% idle, 1× the mean's received packets |
| EXPORT | 0.568 | 0.109 | 0.228 | 0.283 | 0.568 | 27 / 31 / 5 / 37 | 3.68; 11% | `checksum.(*Exchange).sendBatch` 12%, `S3` 10% | 12 of 30 had lost 25% or more of their CPU time; server 223 (4×): 4% stolen, 25% idle, 2.04× the mean's export uploaded bytes; server 135 (3×): 28% stolen, 16% idle, 0.671× the mean's export uploaded bytes |
| COMMIT | 0.327 | 0.0181 | – | – | – | 26 / 30 / 5 / 39 | 3.05; 13% |  |  |
| COMMIT: stage | 0.141 | – | – | – | – |  |  |  |  |
| COMMIT: decide | 0.0539 | – | – | – | – |  |  |  |  |
| COMMIT: publish | 0.125 | – | – | – | – |  |  |  |  |
| Writes held (19701 holds) | – | 0.0031 | 0.025 | 0.05 | 0.076 |  |  |  | 0 of 20 had lost 25% or more of their CPU time; server 6 (2×): 1% stolen, 38% idle, 1.1× the mean's received packets; server 5 (1×): 8% stolen, 34% idle, 1× the mean's received packets |

### The restore

| Phase | Took, s | Limit, s | Half | 90% | Last | CPU, %: server / other / stolen / idle | Sent MB/s; disk busy | Waiting for | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Restore** of 58,526 MB in all replicas, reading 8,280 MB | 31.6 | 3.65 | – | – | – | 6 / 5 / 3 / 87 | 0.951; 2% | `S3` 65%, `repository.(*Iterator).start` 60%, `restore.(*stagingJob).writePatches` 50% |  |
| Staging, and the cut before the fence | 29.4 | 3.59 | 26 | 27.5 | 28.9 | 5 / 5 / 3 / 87 | 0.976; 1% | `S3` 73%, `repository.(*Iterator).start` 70%, `restore.(*stagingJob).writePatches` 58% | 1 of 40 had lost 25% or more of their CPU time; server 201 (1×): 0% stolen, 53% idle, 11.8× the mean's received kb; server 162 (1×): 2% stolen, 85% idle, 1.17× the mean's received kb |
| Fence and safety snapshot; clients refused | 1.64 | 0.0457 | – | – | – | 8 / 4 / 2 / 86 | 0.893; 2% | `S3` 16%, `export.WriteRanges` 16%, `snapshot.(*Service).pollMerge` 14% |  |
| Switch and elections | 0.545 | 0.0062 | – | – | – | 25 / 6 / 3 / 66 | 1.66; 11% | `storage.(*Engine).flushStep < restore.(*Service).keepGeneration` 14% |  |

The servers were 38 to 45% idle during snapshots and 87% during the restore, so both jobs wait. The restore ran before the [pack cache](pack-cache.md), which is aimed at that wait for small reads.

## Aborts

| Cause | First run, 300,000/s | Second run, 300,000/s | 500,000/s |
|---|---|---|---|
| A late leader could not repeat a read | 7 | 3 | 14 |
| Neither the leader nor both followers confirmed | 3 | 1 | 4 |
| A hold timer, or an election during the hold | 1 | 1 | 4 |
| A hand-over before the validation | 0 | 0 | 3 |

## Between the runs

- **PREPARE took 158 ms although the last report came after 46 ms.** Some leadership is nearly always being handed over, so most attempts waited for the second round, 100 ms later. The coordinator now asks only those shards' replicas, every 20 ms. PREPARE fell to 84 ms.
- **Wrong guess: the reads were lost to probes that timed out.** I let a late leader repeat such a read for up to 500 ms, and counted the causes. No second view was undecided: 164 of 166 kept views had a later command on their connection,
  132 of them on one server. The repetition never ran and was removed, so the fall from 7 to 3 aborts is chance or a quieter period.

## A lost zone at the peak collapses the cluster

The second run ended with faults at 500,000 a second. After a server was frozen for 2 s, and after the coordinator was killed, p99 was back within a second. Then 133 servers were killed for 12 s. **The cluster did not recover in the remaining 130 s.**
16.6 M requests failed, clients resent 239 M times, and 6 of 84 attempts completed. The worst servers received 24,000 to 27,000 commands a second and committed about 480. 40,144 leaderships moved, 25,209 of them passed on by 260 servers,
so hand-overs do not stand still in this overload, and may prolong it. The stage ended before any check, so it says nothing about lost or doubled transfers. On 48 servers, the same faults at the same rate for each server failed nothing.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 90% of attempts | A read with a later command of its key on its connection cannot take a second view. Its first view is right if its key has the same value and no intent at the mark, or if that later write is within the mark. Only the whole shard is compared today. | 24 of 41 aborts |
| COMPLETE in 1 s | The tail of EXPORT, which a follower could repeat; COMMIT's two steps in the repository; and retries | EXPORT: 90% at 0.23 s, the last at 0.41 s. COMMIT: 0.3 s against 0.018 s. |
| Barrier window at 1.15 times the quiet p99 | A hold is two round trips through the relays, and the export now starts inside the window | Holds: 15 ms at the median and 38 to 50 ms at the 90th percentile. p99 during exports: 1.1 to 1.4 times the quiet one. |
| 3 s of lost writes | Aborted points, and no overlap of attempts | 4 of 17 aborted |
| A lost zone at the peak | Saturated nodes still start work that has timed out, and answer every resend | Above |
