# Where the time goes in the main job

**Problem.** Nobody had measured which phase of a snapshot or a restore takes the time on 400 servers, or what the machines do meanwhile. This is the first such run, of the unchanged
commit 2af04070. Every figure is from one run. Nothing was optimized.

## The size

400 servers with 12,000 shards and three replicas took 1.5 M `SET`s a second. That is the full size, except for the data: **100 M keys, 22 GB, against 30 TB.** 75 machines ran `bench`,
and 24 SeaweedFS with one more for its metadata. At most 500 machines were available.

Each server is a 4-core cloud VM (AMD EPYC) with `--memory 8GiB` and no TLS. Its traffic passes through a user-space tunnel on its own cores. **Under the load, the host took 14% of the
median server's CPU time, 38% at the 90th percentile and 74% of the worst one's.** The table calls that *stolen*. It causes most of the aborts below, and dedicated machines would not have it.

The limits were measured on the same machines just before, on all 400 at once, without Stillpoint:

| Resource | Method | Result |
|---|---|---|
| Repository | `curl` puts and then gets four objects of 8 MB from each server; the rate while all were busy | 3.1 GB/s up, 4.3 GB/s down |
| Network | TCP to two neighbours for 3 s | 280 MB/s into the median server, 46 into the worst |
| Disk | `dd` of 300 MiB with a sync | 343 MB/s at the median, 124 at worst |
| Round trip | 50 messages to a neighbour | 1.9 ms at the median, 4.7 at the 90th percentile |

A server has 56 MB to upload and 171 MB to store, which its own network and disk handle in under a second. So the repository sets every limit.

## The table

*Half*, *90%* and *last* say when that share of the servers had finished, in seconds from the start of the phase. A dash means that only the coordinator's view exists. *CPU* is the mean share of a
server's four cores up to the 90%: Stillpoint / kernel and tunnel / stolen / idle, with I/O wait in idle. The load alone gives 19 / 14 / 18 / 49, sends 2 MB/s and keeps the disk 30% busy.
*Waiting* is the share of samples in which the phase had a goroutine at that site; several can wait at once.

| Job or phase | Took, s | Limit, s | Half | 90% | Last | CPU, % | Sent MB/s; disk busy | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **First snapshot, under load** | **29.3** | **6.7**: 20.7 GB at 3.1 GB/s | | | | | | | |
| Three aborted attempts | 4.7 | 0 | – | – | – | | | The backoff between them | Slower machine: the named one had 62 to 77% stolen |
| PREPARE | 0.57 | 0.004: a round trip through a relay | – | – | 0.57 | | | Discovery and probes | Slower machine: one took 200 ms to answer, the next 41 |
| Writes held | 0.053 | 0.004: the same | 0.030 | 0.033 | 0.052 | | | The last confirmation, and then CUT | Waiting for others: all hold until the slowest has confirmed |
| VALIDATE | 0.13 | 0.002: a round trip | – | – | 0.13 | | | Quorum checks | Not measured |
| EXPORT | 14.8 | 6.7 | 8.2 | 11.7 | 14.8 | 20 / 14 / 17 / 49 | 9.8; 29% | S3 91%, pacing 8%, the stagger 6% | 27 of the last 40 used two S3 gateways with 18 and 31% stolen. The very last had twice the median's bytes. |
| COMMIT | 9.0 | 0.01: a log write and a PUT | – | – | 9.0 | 18 / 14 / 21 / 47 | 2.3; 30% | The check's reads 29%; otherwise the coordinator | The check ran into its timeout of 8 s |
| **Later snapshot, under load** (one of four: 12.4, 16.2, 24.1, 32.0) | **24.1** | **0.5**: 1.6 GB at 3.1 GB/s | | | | | | | |
| Six aborted attempts | 12.7 | 0 | – | – | – | | | The backoff between them | Slower machine: in four, the named one had over 70% stolen |
| PREPARE and VALIDATE | 0.41 | 0.006 | – | – | 0.41 | | | As above | Slower machine: 110 ms to answer |
| Writes held | 0.058 | 0.004 | 0.034 | 0.040 | 0.058 | | | As above | Waiting for others |
| EXPORT | 2.3 | 0.5 | 1.1 | 1.6 | 2.3 | 19 / 14 / 18 / 48 | 6.6; 30% | The stagger 51%, S3 36%, pacing 7% | Slower machines: the last 40 had 31% stolen, and the same bytes |
| COMMIT | 8.6 | 0.01 | under 4 | under 4 | 8.6 | 19 / 15 / 16 / 50 | 2.4; 30% | The check's reads 26%; otherwise the coordinator | The servers had read 12 GB after 4 s. Then only the coordinator kept reading, until the timeout. |
| **Restore in place from checkpoints, idle** | **41.7** | **3.9**: its 16.9 GB of increments at 4.3 GB/s | | | | | | | |
| Staging and verification | 21 | 3.9 | 16.0 | 17.5 | 21.0 | 4 / 3 / 7 / 86 | 0.4; 1% | S3 78% | 24 of the last 40 used two gateways with 30 and 41% stolen. The servers received 58 GB in all, at the repository's full rate. |
| The cut before the fence | 13 | 0 | – | – | – | | | Barriers: about eight held writes before one succeeded | Not recorded |
| Fence and safety snapshot; **clients refused** | 6.7 | 0.02 | – | – | 6.7 | 2 / 2 / 4 / 93 | 0.1; 1% | Two aborted barriers 2.8 s, COMMIT 2.6 s | Slower machine: 36 and 47% stolen |
| Switch and elections | 0.6 | 0.01 | – | – | 0.6 | 13 / 4 / 10 / 73 | 1.4; 15% | The flush of the replaced data 25% | Not measured |
| **Restore into a new cluster, from the repository alone** | **29.0** | **4.8**: 20.7 GB at 4.3 GB/s; 11.5 with the upload to its own repository | | | | | | | |
| Staging | 23.6 | 4.8 | 14.6 | 19.5 | 23.6 | 7 / 4 / 10 / 79 | 12.2; 4% | S3 89%, the peer that reads it 84% | Waiting for others: 29 of the last 40 used one gateway with 37% stolen, or came next to such a server in the layout |
| The upload beside it | 27.4 | 6.7 | 18.0 | 22.3 | 26.3 | The same | | S3 | It shares the repository, whose machines were 76% busy or stolen |
| Fence, switch and elections | 1.6 | 0.02 | – | – | 1.6 | 7 / 3 / 6 / 84 | 1.5; 4% | Elections | Not measured |

| Single requests, ms | Typical (p50) | Slowest 1% (p99) | Limit |
|---|---|---|---|
| `SET`, without a snapshot | 7.9 | 54 | About 5: two round trips, and the generator's batch of 1 ms |
| `SET`, in the barrier window | 9.0 | 62 | |
| `SET`, during the export | 8.4 | 53 | |

The restored cluster's first snapshot had the same content digest as the source, over 100,019,175 keys. The restore in place was not compared.
The requests are from a second run of 32 s on the restored cluster, in which no write failed, and two snapshots took 11.0 and 11.5 s and passed the checker.
**My timeout ended the first run's checker before its report, so its five snapshots have no verdict** but that digest, and its latencies are lost.

## Beyond the limit: payments

The payment workload ran on the same cluster, with its default placement. 500,000 transfers are the customer's 1.5 M writes. The first three rows measured 12 s each.

| Transfers/s offered | Served | Failed after 10 s | p50, ms | p99 | Cuts | Packets/s into a server |
|---|---|---|---|---|---|---|
| 300,000 | 295,000 | 1.5% | 58 | 9.2 s | None | 8,900 |
| 300,000, no hot account | 291,000 | 1.7% | 62 | Failed | None | 9,200 |
| 500,000 | 340,000 | 25% | 1,096 | Failed | None | 15,900 |
| 300,000 for two minutes, with a snapshot request | Lost to my timeout | | | | **36 attempts in 104 s, all FAILED** | 10,400 |

The live ledger passed its check in the first three, and the cluster was healthy afterwards. In the last row, every attempt failed for a slow member or a shard without a leader.
The mean server was a third or more idle in all four. The busiest had 50 to 78% stolen, received up to 27,000 packets a second, and refused most of its commands. So a few slow machines, and the resends to them, set the result.
The hot account does not. Release 0.2.0 [carried 300,000](collapse-at-400-servers.md), with 100 generators and after two slow machines were replaced. It was not run on these machines, so this shows neither a regression nor its absence.

## What stands in the way

The servers mostly wait, so the changes with the most to gain are in how they coordinate. In order of the time that they cost:

1. **The barrier needs all 400 to answer within about 60 ms.** 21 of 26 attempts aborted under `SET`s, and all under payments. In 17 of the 21, the named machine had over half of its CPU time stolen in that second.
   Two machines caused five aborts each, so moving leaderships away did not end their part.
2. **The check in COMMIT takes its whole timeout,** which is three quarters of a later snapshot's successful attempt. It read seven times the bytes of the snapshot's export. The coordinator
   cancelled the late nodes and repeated all their batches at once, which is [bug 2430](bugs/2430-coordinator-repeated-all-late-batches.md).
3. **A restore moves two to three times the data through the repository:** 58 GB in place, and 31 GB down (23 by the servers' own counters) and 21 GB up into a new cluster.
4. **Nothing repeats or moves the work behind a slow gateway or machine.** That tail is a sixth to a third of each transfer.
5. **Resends to a slow machine multiply its packets,** which is what fails payments.

## Method

A script that is now part of `benchmarks/fullsize` sampled each server four times a second, and took goroutine dumps on 16 of them. A server has finished a phase at the last growth of that phase's counter, or, in the restore in place,
when it has received 98% of its bytes, which gives the half and the 90% there. So those times can be 0.25 s late. Holds come from each server's histogram, and the phases' ends from `snapshot history` and `restore --json`.
Two samplers died when their servers were killed, so the later rows cover 398 servers. Each server used one fixed S3 gateway.

    stillpoint bench --preload --keys 100000000 --rate 1500000 --local-slots --batch-interval 1ms --connections 1 --snapshots 5 --instances 75 ...

With `--local-slots`, a generator talks to a few servers. The payments talk to all. Recovery points were off until the first snapshot, so that it copied everything.
