# The payment load on 24 to 100 servers

Each server and each generator has a 4-core cloud VM (AMD EPYC, 2 to 3 ms round trip), with one generator for four servers. Traffic
passes through user-space tunnels on the same cores, and single VMs lost up to 2.2 cores to other tenants. A server leads 30 shards and
takes 1,250 transfers and 1,250 GETs a second, with `--memory 8GiB`, `--transaction-retention 15s`, three zones and no TLS. The data fits in
memory. The repository is SeaweedFS. Packets are counted at the tunnel, and latencies are in ms. Each row is one run.

The later runs on 100 and 400 servers are in [collapse-at-400-servers.md](collapse-at-400-servers.md).

## 24 servers (314436c)

| Run | p50 | Quiet p99 | Barrier p99 | Packets/s per server |
|---|---|---|---|---|
| Floor, 12 s | 20 | 43 | 46 | 8,620 |
| 6 snapshots | 28 | 55 | 74 | 8,340 |
| 4 snapshots, new cluster | 25 | 49 | 51 | 8,520 |
| 16 connections to each server | 25 | 55 | | 8,430 |
| Ample hot balance | 33 | 77 | | 8,360 |
| No hot account | 30 | 63 | | 8,200 |
| Default load again | 34 | 74 | | 8,110 |
| Floor, 10 s | 19 | 41 | 44 | 9,010 |

I suspected that replies in request order cost the gap to the floor, but 16 connections changed nothing. Later runs on one cluster were
slower than the first. Id lookups had grown from 2% to 8% of the CPU by then, as they reached the sstables; I did not show that this is the cause.
The profile of a server is flat: a quarter is system calls, and the export 3%.

A zone that returned after 15 s was worse than its loss: a p99 of 4.3 s against 0.4 s. Leaderships went back to nodes that had not applied
their logs yet. They now wait for that, and a later run, with a hotter account whose node stayed up, had a slowest write of 0.8 s.

Offered 90,000 transfers/s, the cluster did 60,000, and some succeeded after 22 s. Offered 250,000, it did 117,000. After the changes to
admission and to pipelined transfers (commit-protocol.md), it did all of 90,000, with a p99 of 375 ms and backup off.

## The checker read the repository once per generator

On 100 servers, checking 11 cuts took 117 s, and S3 sent 17 GB for a repository of 0.9 GB. I first blamed the layout of the packs, but a
generator's slots are led by four or five servers. The cause was the transactions in flight: deciding one needs the votes of its other shards,
and a few hundred of them refer to nearly every pack. Generators now ask the one that scans that shard (`contents.Query`), and the cache reads
256 KiB instead of 1 MiB. The same check then took 17 s. I did not measure the two changes apart.

It stays slow for a cut of an overloaded shard: the cuts of the collapse below took 30 s or more each.

SeaweedFS was started with explicit gRPC ports and with volumes grown in advance, and all volume servers registered. Its gateways used under one
core during the load.

## The hot account on 100 servers

The hot account takes 5,000 transfers a second from 40 servers on. Its leader then sends 1.3 to 1.6 times the packets of the median server, and
its tunnel is near saturation: its GETs took 15 to 32 ms, and the others' 6. Every failure below began there.

| Commit | Run | p50 | p99 | Slowest | Failed |
|---|---|---|---|---|---|
| 1ee528f | Floor, 20 s | 21 | 63 in the barrier window | | |
| | 10 snapshots | 29 | 109 in the barrier window | 6.2 s | 0 |
| | Another VM loses 2.2 cores | 2,238 | failed | | 99,282 |
| | The same VM still slow, no hot account | 34 | 317 | 1.2 s | 0 |
| | Both intervals 0, which still cut for merges | 38 | 449 | | 319 |
| | Ample hot balance | 39 | 171 | 4.1 s | 0 |
| e759173, other VMs | Backup off | 32 | 169 | 0.4 s | 0 |
| | Floor, 32 s, with one stalled VM | 29 | 2,422 in the barrier window | | |
| | 10 snapshots | 38 | 228 in the barrier window | 1.4 s | 0 |
| | Another server stopped for 40 of every 60 ms | 37 | 428 | 2.6 s | 0 |
| | Freeze, coordinator killed, zone down for 15 s | 194 | failed | | 258,872 |

In 1ee528f, admission refused the hot shard's transfers at the normal load, and one slow node made the waiters on the nearly empty account
restart each other. commit-protocol.md has those fixes.

In the last row, the hot shard fell behind when the zone was lost, and stayed behind until about 28 s after its return. All 16 snapshots
completed, in 21 attempts, and every total and balance was right. **The checker reported 9 violations**, all of one kind: a journal key was
still in a cut 0.55 to 4.2 s after its expiry, and the checker allows 0.5 s. My guess is that the overloaded node applied its clock entries that late.
I did not confirm it, and the checker is unchanged.

### A limit for each overloaded participant

Admission counts a coordinator's own transactions. Each of 100 nodes sends the hot shard only 35 a second, so none notices. Once its answers
take 250 ms, every request is repeated; at 500 ms the schedule changes to one with more messages; at 1.3 s each attempt is withdrawn with another.
`TestShardThatAllNodesOverloadKeepsCommittingAndRecovers` shows it on a simulated clock, with a shard that can commit 12,500 of 20,000 transfers.

| Variant | Committed | UNKNOWN | 2 s after the overload, of 4,000 |
|---|---|---|---|
| Before | 3,229 | 463 | 34 |
| No resend while the shard still answers earlier requests | 3,895 | 2,317 | 34 |
| A limit on the attempts that await the shard, aiming at 250 ms | 6,584 | 437 | 3,998 |
| Both | 12,373 | 0 | 3,998 |
| Both, aiming at 650 ms, and at least 1,024 attempts in the cluster | 11,430 | 21 | |
| **Both, aiming at 500 ms, and at least 512** | 12,208 | 0 | at least 3,800 |

On 24 servers with 5,000 hot transfers a second, the failed payments were:

| Fault | Before | Aiming at 250 ms | Aiming at 500 ms |
|---|---|---|---|
| The hot leader stopped for 60 of every 80 ms, for 12 s | 3,610 and 288 | 11,073 | 994 (at least 1,024) |
| The hot leader capped at 50 Mbit/s, and a zone down for 15 s | 356,013 | | 42,098 |

A paused node is slow but has capacity, so a low target only costs throughput there, and the first row shows no gain. In the second, the failures
begin when the zone returns. The entries for returning followers are not paced, and that link has no room for them. This is not fixed.

## 64 servers, with all of these changes (2d57fcd)

Machines for 100 servers were not available, so the collapse above was not retested at its size.

80,000 transfers a second on 1,920 shards, one cluster throughout. Each run has 10 snapshots and directly follows its floor of 32 s.
The run with backup off came first: p50 28, p99 80, slowest write 251.

| Pair | Floor's barrier p99 | Barrier p99 | Ratio | Quiet p99 | Slowest write | Packets/s per server (floor) | Request to COMPLETE | Backup lag p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 48.3 | 80.4 | 1.66 | 66 | 236 | 9,620 (9,670) | 1.6 to 2.7 s | 6.1 s |
| 2 | 91.4 | 194.7 | 2.13 | 255 | 921 | 9,630 (9,520) | 2.0 to 3.4 s | 6.2 s |
| 3 | 91.8 | 184.2 | 2.01 | 108 | 568 | 9,150 (9,380) | 1.6 to 3.1 s | 5.8 s |

**The median ratio is 2.0, and the goal was 1.25.** In pairs 2 and 3, one VM lost 1.2 to 2.0 cores. All 30 snapshots completed and passed the
checker, 29 at the first attempt, as did the 3 of 22 recovery points that were checked. No payment failed.

Between pairs 2 and 3, a run of 74 s had a member frozen for 2 s, the coordinator killed during an export, and a zone killed for 15 s. That zone had
the hot account's leader. No payment failed, and 18 of 18 snapshots completed, in 22 attempts. The p99 of the worst second was 1.3 s at the freeze,
0.7 s at the zone's loss and 2.5 s at its return. The slowest write took 4.5 s, and the backup lag had a p99 of 7.2 s.

**That run failed the checker with 20 violations.** All are in the one snapshot cut while the zone returned. The 10 that the report lists are journal
keys still present 0.5 to 0.9 s after their expiry. Every total was right. A cut judges expiry by each shard's replicated clock, which stands still while
the shard applies nothing. That is the likely cause; it is neither confirmed nor fixed.

## Restores

| Recovery point of | Into | Keys | Time | Check |
|---|---|---|---|---|
| 24 servers | 18 servers, 540 shards | 472,828 | 2.4 s | Every key without an expiry equals the point, and the total is conserved |
| 100 servers | 75 servers, 2,250 shards | 1,672,252 | 4.3 s | Not compared |

## One machine

100 processes with 12,000 shards served after 88 s, on 32 cores with a load average of 118 to 249 from other work. At 500 transfers a second,
5 snapshots completed in 22 attempts. They and 2 recovery points passed the checker, and no write failed.

**1,000 processes with 16,384 shards did not start** (2d57fcd). `dev` gave up after three minutes, with the cluster initialized but not every shard
served. The load average reached 1,700, and the logs had 13,680 refused peer connections. They ran at nice 15 beside other work, and release 0.1 was not
tried, so this does not show whether it is a regression.

## The start of 1,000 processes is a regression

The first guess was that the busy machine had caused that failure. It had not. One run each on the idle 32-core machine, with the data on a tmpfs:

| `stillpoint dev` | Build | Until every shard serves |
|---|---|---|
| 1,000 nodes, 16,384 shards | 697fce8 | 8 s |
| 1,000 nodes, 16,384 shards | 5c55e2a | Not within 90 s |
| 400 nodes, 12,000 shards | 5c55e2a | 5 s; three snapshots then completed at the first attempt, with holds of 3.7 to 9.6 ms |

All 1,000 nodes joined, and all cores stayed busy. The logs had 6,628 refused peer connections, of which the two that I read were timeouts, and
1,803 failures to reach the coordinator. No profile was taken, and the cause is unknown.
