# Scale on separate machines

All machines are small cloud VMs (AMD EPYC, 4 GiB a core, about 2 ms round trip) whose traffic passes through
user-space tunnels on their own cores. Their speed differs by up to a factor of two, and some lose 20% of their
time to other tenants. The repository is SeaweedFS. Values have 200 bytes, keys are zipfian 0.99 within each
generator's share, and every server leads 30 shards and takes 3,750 writes/s. Each figure is one run.

## Cores per server

| Servers | Cores | Client packets | Quiet p50, p99 ms | Barrier p99 | Median longest hold |
|---|---|---|---|---|---|
| 12 | 2 | one per write | 9.8, 38.9 | 45.0 | 13.3 ms |
| 12 | 3 | one per write | 4.6, 12.8 | 14.8 | 3.7 ms |

The server uses 0.6 to 0.8 cores at this rate. The tunnel and the kernel take about as much again, so two cores
queue, and a hold is the worst queueing delay of any member, twice. Three cores were used from here on. The first
row had one generator and the second four, so part of its latency may be the generator's.

## The first bottleneck was the generator's tunnel

At 50 servers quiet p50 rose to 21 ms. I suspected the servers, but their CPU per write had not changed (4,717
against 4,819 writes per CPU-second). Each of four generators was sending 47,000 packets a second.

| 50 servers, 187,500 writes/s | p50 ms | p99 ms |
|---|---|---|
| 8 connections from each generator to each server | 20.9 | 70.5 |
| 1 connection | 12.6 | 26.0 |
| 1 connection, each generator writes its own share of the slots, 1 ms batches | 4.9 | 11.4 |

The 400-server run uses the last setting. Causal chains still cross the whole cluster. **With every generator
writing to all 400 servers, this network did not carry the load**: 1.5 M writes/s went through, but quiet p50 was
73 ms and p99 1.3 s, and 93 of 107 million writes timed out after 10 s. Server CPU per write was the same (4,762
against 4,959), and barriers in that run held for 17 to 30 ms. So the figures below show the servers and the
barrier at the customer's rate, and not a client tier with all-to-all traffic.

## The second was the checker

Checking 24 snapshots of 1,500 shards took two minutes, because each check requested every piece of every chain
from S3 again. With a block cache in the checker, 32 snapshots of 12,000 shards took about a minute.

## Spacing the log syncs: tried, not kept

At this rate a node syncs back to back, 1,500 to 2,000 times a second, with a few entries each.

| Least time between syncs, 50 servers | Writes per CPU-second | p50 ms | p99 ms |
|---|---|---|---|
| none | 4,896 | 6.39 | 18.0 |
| 1 ms | 5,671 | 6.91 | 17.7 |
| 2 ms | 5,951 | 8.24 | 19.3 |

I expected half the CPU. Client packets are the larger part, so the gain is 16 to 22% for 0.5 to 1.9 ms of median
latency, with no better tail. Latency is the goal, so the delay was not committed.

## 400 servers, 12,000 shards, 1.5 M writes/s (commit 12da05d)

50 generators, 4 M keys, 168 s, 253 million writes, none failed or resent.

| Window | p50 ms | p99 ms | p99.9 ms | Slowest ms |
|---|---|---|---|---|
| Quiet | 5.90 | 18.3 | 37.9 | 138 |
| Barrier | 6.02 | 26.7 | 39.9 | 125 |
| Export | 5.83 | 17.2 | 30.1 | 235 |
| Between snapshots | 5.80 | 17.1 | 31.2 | 148 |

All 32 snapshots passed the checker, 31 at the first attempt. The longest hold had a median of 22.5 ms and a maximum
of 37.9 ms; an idle cluster's was 15.6 ms. The default hold timeout of 40 ms has little room on these machines.
Writes over 100 ms occur in every window, the quiet one included, so this run cannot show that none is caused by a
snapshot; no hold was that long. A snapshot took 2 to 8 s and uploaded 300 to 590 MB.

I had set up eight S3 nodes, but only one of them had registered its volumes, so every byte went to one machine.
That stretched the exports. It also filled that machine's disk after 67 attempts: the next 15 failed with the S3
error in their reason, and writes continued.

### Faults at that size and load

One run of 105 s, after killing and restarting all 400 servers. No write failed, and all 18 snapshots passed the checker.

| Fault | Snapshot | Writes (p99 and slowest of the worst second) |
|---|---|---|
| A member frozen for 2 s as it acquires | Aborted at 40 ms; the retry completed 1 s later | 39 ms; 2.1 s |
| The coordinator killed while members hold | Failed by its successor; the retry completed | 38 ms; 301 ms |
| A zone (133 servers) killed for 15 s | One abort in PREPARE, then four completed without it | 354 ms; 729 ms |
| The zone returns, and 8 servers are drained (23 s) | 12 aborts and 2 snapshots in 26 s | 130 ms; 868 ms |

The last row is the weak point. Catching up and moving replicas take the CPU that a 30 ms round trip to every one of
400 members needs. Seven of those aborts came before any write was held. Failover after the zone loss took up to
730 ms from the client's view, against 500 ms for a single kill.

### Restore and throughput

The last snapshot (4,012,774 keys, 0.9 GB) was restored into 300 new nodes and 9,000 shards in 20 s. A snapshot of
that cluster has the same content digest.

With a closed-loop generator on each server, 12 servers took 974,000 writes/s (81,100 each), and 400 took
29.4 million (73,400 each, 90%). After the faults and the drain, `CLUSTER SLOTS` had 48 kB.

## 990 one-core servers, 16,384 shards, 100,000 writes/s (commit 70f5f78)

Nine generators and one S3 node completed the 1,000 machines. `init` took 28 s. An idle cluster's longest hold was 15.5 ms.

| Window | p50 ms | p99 ms | p99.9 ms | Slowest ms |
|---|---|---|---|---|
| Quiet (8 s) | 5.95 | 40.4 | 77.1 | 116 |
| Barrier | 6.30 | 40.5 | 50.8 | 476 |
| Export | 5.97 | 22.9 | 49.1 | 1,894 |
| Between snapshots | 6.00 | 20.8 | 37.4 | 4,059 |

All 25 snapshots completed and passed the checker, and no write failed. But **only 14 succeeded at the first attempt, and they took
54 attempts in all**. The longest hold had a median of 32 ms. The aborts that I read named a different member almost every time: with
one core shared by the server and the tunnel, some machine among 990 is nearly always 20 ms late. A longer `--hold-timeout` should
help and was not tried. The quiet period was short and followed the start closely, so the time between snapshots is the better
reference. I did not find the cause of the writes that took seconds; 725 of 16 million were resent.
