# Backup on dense nodes

## Problem

The goals of continuous backup hold for dense nodes, under the payment load, to S3. No run had had all three.

## Four virtual machines

Each had 4 cores, 10 to 12 GB, `--memory 1GiB` and a memory cgroup of 2,400 MiB. A generator sent 5,000 transfers/s and as many reads for 12 minutes, and one
SeaweedFS server was the repository. The build was 578dadf with the three commits up to 700316f. Snapshots were requested 2 to 3 s apart, and timed around the
command. Site loss is the age of `covered_time`, polled twice a second; the requests shorten it. It is one run.

| Phase | Snapshots | To COMPLETE, s: median, slowest | Site loss p99, s | Median p99 of a second, ms |
|---|---|---|---|---|
| Recovery points, and a scheduled snapshot every 30 s | | | 5.3 | 52 |
| Requests | 28 | 0.6, 1.5 | 4.7 | 56 to 66 |
| Scrub, 43 MB/s a node | 23 | 0.6, 1.6 | 3.2 | 70 |
| A bulk load of 2 GB, which saturates the cluster for 37 s | 4 | 9.9, 11.4 | 21.3 | 279 |
| The minute after it | 17 | 0.8, 1.8 | 7.8 | 147 |
| The next 25 s | 7 | 0.6, 1.4 | 3.2 | 53 |
| Rebuild of a wiped node | 36 | 1.0, 1.8 | 4.0 | 154 |

- No snapshot attempt failed. The last snapshot and 2 of the 236 recovery points were checked against the history, with no violation. Each check reads 15 GB, and took about 2 minutes.
- The hourly cut came 18 ms after the hour. Of 15 cuts on a schedule of 30 s, 14 came within 0.83 s. One waited 7.6 s for a requested snapshot during the bulk load.
- Points were switched off and on eight times, for 15 s each. The p99 of a second averaged 96 ms without them and 84 ms with them. Compactions make it vary
  from 30 to 250 ms, so a cost of a tenth could hide in that. Over the run, the p99 was 196 ms around recovery points, and 212 ms overall.
- Peak transfers a second, in turn: 13,047; 14,093; 17,064 without points, and 13,720; 14,996; 14,537 with them.
- The newest cut had 15.0 GB, and at most 54 pieces a shard. The first copy and the bulk load alone were about 14.8 GB.

[first-copy.md](first-copy.md) has the full copies.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a change of repository during a catch-up, one attempt copied 11 GB under its pins for 103 s. Any failure would have restarted it, again without a limit. | The attempt after a deferral has no size limit, and resetting the chains did not restore the limit. A restore takes the same path. | A reset ends the deferral | `TestChangeOfRepositoryDuringAFirstCopyDefersAllShardsAgain` |
| Merges failed with "the repository is not mounted" at that change | They started before the first statement of the new series | The same | The same |
| A site that was lost during a restore lost all writes since the restore began | The cuts were made, but were no recovery points | They form runs that are marked as replaced | `TestSiteThatIsLostDuringARestoreKeepsItsRecentWrites` |
| A point that started late could delay the hourly cut | Only retries yielded to the schedule | Late first attempts do too | `TestLatePointDoesNotDelayTheHour` |
| A first copy of compressible data showed no remaining time | Its total was in compressed bytes | Finished merges correct it | `TestCatchUpTotalAllowsForCompression` |

The earlier review had rejected recovery points during a restore because no time may select them. But an id can, and `snapshot window` now prints it.
Letting `@now` select them would have made a repeated `restore @now` restore the data that the first one was meant to replace.

## Requests

Four nodes with 12,000 shards of one replica, counted by SeaweedFS for a minute each:

| State | PUT | GET | LIST | Uploaded |
|---|---|---|---|---|
| 500 transfers/s | 83 | 135 | 94 | 84 MB, with new bases of the small shards |
| Idle, three minutes | 10; 2; 6 | 71; 19; 55 | 39; 28; 56 | 693; 59; 121 KB |
| Idle, both intervals off | 0 | 24 | 23 | 0 |

The idle barriers cost the coordinator about 0.3 CPU-seconds a minute.

## The soak (2823af6)

One node with one replica, 10.3 GB and `--memory 1GiB` ran for two hours, with its sstables evicted from the page cache. It took 1,250 transfers and about
1,600 overwrites a second, and a snapshot every 23 s, to SeaweedFS. The recovery window and the retention of ids were 5 minutes, and six snapshots were kept.
The machine also ran other work. Each cell is the maximum of its period, except that the uploads are cumulative and the load average is a mean.

| Minutes | To COMPLETE, s (median) | RSS, MiB | Longest chain | Chain / live | Disk / live | Repository / live | Objects | Uploaded / changed | Load average |
|---|---|---|---|---|---|---|---|---|---|
| 0-10 | 4.1 (0.5) | 894 | 87 | 1.08 | 1.27 | 1.08 | 352 | 1.03 | 77 |
| 10-20 | 2.9 (0.4) | 893 | 177 | 1.18 | 1.51 | 1.36 | 604 | 1.88 | 52 |
| 20-30 | 1.3 (0.4) | 924 | 109 | 1.27 | 1.68 | 1.37 | 637 | 1.87 | 75 |
| 30-40 | 1.0 (0.4) | 923 | 124 | 1.36 | 1.64 | 1.45 | 747 | 1.89 | 51 |
| 40-50 | 0.8 (0.5) | 889 | 115 | 1.45 | 1.61 | 1.54 | 848 | 1.92 | 106 |
| 50-60 | 3.3 (0.5) | 920 | 118 | 1.54 | 1.62 | 1.64 | 952 | 1.93 | 82 |
| 60-70 | 2.4 (0.4) | 912 | 119 | 1.55 | 1.61 | 2.33 | 1038 | 3.17 | 139 |
| 70-80 | 1.2 (0.5) | 886 | 195 | 1.11 | 1.59 | 1.97 | 1073 | 3.08 | 67 |
| 80-90 | 15.6 (0.7) | 909 | 193 | 1.20 | 1.57 | 1.28 | 1145 | 2.94 | 229 |
| 90-100 | 12.5 (1.4) | 923 | 119 | 1.29 | 1.58 | 1.40 | 1195 | 2.85 | 580 |
| 100-110 | 2.0 (0.7) | 920 | 122 | 1.38 | 1.58 | 1.48 | 1283 | 2.78 | 196 |
| 110-120 | 6.7 (0.8) | 924 | 142 | 1.47 | 1.57 | 1.57 | 1385 | 2.70 | 380 |

Memory and disk use are level, and the chains went through one cycle of new bases. **The number of objects did not level off**; I did not list which
kinds grew. No snapshot of 307 failed. Their p99 of 12.2 s misses the goal of 10: the slowest fell into the minutes in which other work made a log sync take
0.5 s or more. Nine were verified. The run predates the changes in this file.
