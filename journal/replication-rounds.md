# Packets and wake-ups at a moderate rate

## Problem

At 3,750 writes a second, a server uses about a core, and nearly every entry and every read has packets of its own. On networks
where packets are the limit, that decides the tail. The goals were fewer packets, and about twice the SETs per CPU-second.

## On one machine

Three nodes on an 8-core VM, 11,250 SET/s for 6 s, three alternating runs. Rates are one node's.

| Variant | Syncs/s | Raft batches/s | SET per CPU-second | p50 ms |
|---|---|---|---|---|
| 697fce8 | 1,867; 2,251; 2,091 | 3,695; 4,370; 4,104 | 3,659; 3,578; 3,612 | 2.0; 1.6; 1.6 |
| No rounds | 1,662; 1,615; 1,415 | 3,339; 3,265; 2,861 | 3,548; 3,528; 3,764 | 2.0; 2.0; 2.2 |
| Rounds of 2 ms | 911; 898; 874 | 1,878; 1,841; 1,829 | 3,722; 3,799; 3,994 | 3.0; 3.1; 3.3 |

**I expected half the syncs and packets to save a third of the CPU. They saved 6%.** Context switches fell only from 15,600 to 13,100 a
second: each client packet still wakes a thread, and the kernel's switch from idle is 23% of the profile. `GOMAXPROCS=2` gave 3,995 in
one run, and rounds of 1 ms gave 3,459. Doubling the figure would need the client sockets to be polled outside Go's network
poller. That was not built, and the goal is missed.

A millisecond is too much for 6%, so the interval is now two thirds of the fastest commit, and rounds are off where that is under 1.2 ms.

## On separate machines

Four 4-core VMs with a round trip of 2 ms, 120 shards, alternating runs of 6 s. Raft batches a second of one node:

| Load | No rounds | Rounds on a timer | No rounds, minutes later | Rounds that start at the end of a sync |
|---|---|---|---|---|
| 15,000 SET/s | 1,899; 2,050; 2,019 | **2,934; 2,713; 3,050** | 3,373; 3,672 | 2,637; 3,026; 3,731 |
| 5,000 transfers and GETs a second | 4,424; 4,576; 4,896 | 2,624; 2,370; 2,841 | 5,497; 6,088 | 2,072; 2,733; 2,596 |
| Their transfers' p99, ms | 41; 40; 38 | 38; 36; 33 | 36; 40 | 43; 31; 31 |
| Their GETs' p50, ms | 6.5; 7.5; 7.5 | 9.6; 9.3; 8.6 | 6.7; 6.1 | 8.4; 7.0; 6.7 |

The timer alone made SETs worse. Without rounds, a node takes proposals when a sync ends, so appends share packets with that
sync's acknowledgements; the timer separated them. Rounds now prefer that moment. The gain comes mostly from quorum checks, which travel
with appends, and whose replies wait for the acknowledgement. It costs a read about a millisecond. CPU did not change measurably.

Followers also collect entries for 20 ms before they wake an apply worker. That was not measured by itself;
[write-path-roofline.md](write-path-roofline.md) found 1 to 5% for the same idea.

## Exclusive rounds (0.3)

The profile of a transfer suggested that one sync and one batch per peer in each round would save 35 to 50% of the CPU time at low load and on many nodes.
**It saves packets, and next to no CPU time.** A node's 30 shards still get about one command per entry, so the work per entry stays, and
every client packet still wakes a thread.

An exclusive round spaces the syncs, sends all appends, acknowledgements and quorum checks when a sync ends, and joins the transaction messages of each busy link.
Its interval is four times the queueing delay of the peers' batches, from 2 to 10 ms. That delay comes from the clock in each batch header, less its recent minimum.
It thus excludes distance, the disk and the rounds themselves, and also a queue that never drains.

5222cb2 used such rounds whenever batches queued, and a1ce20a keeps them to nodes with at least 64 transaction peers. Three alternating runs of 2 to 3 s on 32 cores with
`benchmarks/transferprofile/measure.py`; the second column also has the changes of [wake-ups-and-packets.md](wake-ups-and-packets.md). The host was busy: its processors kept
the first column's runs waiting for 54, 3 and 22 s, and the second's for 87, 25 and 102 s.

| Payment load | Figure | Before | Whenever batches queue |
|---|---|---|---|
| 12 nodes, 15,000/s | CPU µs per transfer | 1,275; 1,310; 1,278 | 1,128; 1,150; 1,021 |
| | Peer packets per transfer | 6.9; 9.7; 9.6 | 5.9; 6.6; 4.7 |
| | Raft batches per transfer | 1.7; 3.8; 3.8 | 1.1; 1.4; 0.8 |
| | Write p99, ms | 25; 11; 14 | 26; 12; 45 |
| | Read p50, ms | 3.5; 1.3; 1.4 | 4.6; 2.7; 7.1 |
| 48 nodes, peak | CPU µs per transfer | 821; 580; 582 | 592; 579; 577 |
| | Peer packets per transfer | 5.8; 5.2; 5.0 | 3.9; 3.9; 3.9 |
| | Thousands a second | 30; 45; 43 | 39; 41; 40 |
| 3 nodes, 512 in flight, hot account near zero | Thousands a second | 34; 44; 41 | **32; 29; 34** |

So where processors are the limit, they lose. They stay for large clusters, which were limited by packets. **That case was not measured at its size.** With the bound
lowered to one peer, six nodes passed the checker through a freeze and a kill, without a failed payment.

The parts by themselves, with a fixed interval of 10 ms, on 12 nodes that shared four cores with 1,536 operations in flight (one run each):

| Variant | CPU µs per transfer | Peer packets | Syncs |
|---|---|---|---|
| None | 391 | 3.9 | 0.18 |
| Proposals and quorum checks wait | 404 | 3.2 | 0.12 |
| And transaction messages | 399 | 1.6 | 0.14 |
| And syncs | 345 | 1.5 | 0.09 |

On 50 nodes at 20 transfers a second each, rounds of 15 ms saved 13% of the CPU time and doubled the latency, so rounds still need 1,000 proposals a second.

## The rule in 0.3

Where a commit takes 2 ms or more, a moderately loaded node collects requests for up to 2 ms and replicates them together,
which saves packets. It stops doing so if that lowers its clients' throughput.
