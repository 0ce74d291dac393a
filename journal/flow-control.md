# One flow control

The goal at three times the capacity: 90% of it served, no election, snapshots within 10 s, and normal latency 3 s later. A client within its
share keeps 95% of its goodput and a p99 under 100 ms. **The throughput and that p99 are missed on four shared cores, and nothing larger has run.**

## Problem

Writes passed a limit for each shard, burst, overload, heavy and unpipelined limits for transactions, a limit for each participant, congestion
windows, a search for stalled shards, and probes and drains on the wall clock. Each had its own evidence, and none knew its clients.

## Design

One window algorithm bounds the cost in progress on the node, on each shard and on each peer (`pace/window.go`). It learns from the delay of replies.
Credits from the receiver were not built: a receiver does not see the queue before its network card, and a sender's delay needs no new message.
`txn/resend_budget.go` stays, because it spaces retransmissions and admits nothing. `storage.DiskBudget` orders the uses of a filling disk.

## Results

Three nodes and the generator share four cores of a busy machine, with 8 s of overload (`go run ./benchmarks -overload-duration 8s -overload-threads 2`).
Each figure is one run. The peak of one binary varied from 16,000 to 37,000 transfers a second between runs.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `overload/immediate-resends` | Served of the peak, thousands/s | 13 of 35; 22 of 16 | 27 of 37 |
| | Refusal p50, ms | 454; 185 | 182 |
| | Slowest snapshot, s | 7.8; 4.7 | 2.1 |
| | Normal after, s | over 4; 1.3 | 2.5 |
| `overload/beside-a-flood` | Goodput of the fair client | 30%; 30% | 99% |
| | Its p99, ms (after the first second) | 760 (770); 750 (701) | 407 (207) |
| `overload/beside-scans` | p99 without and with scans, ms | 42 and 92 | 40 and 39; 12 and 36 in an earlier build |
| | Scanned keys/s | 1,490,000 | 370,000 |

Twelve nodes in network namespaces, each capped at 1,300 packets a second, carry about 1,400 payments a second. They were offered 3,600, with backoff:

| | Before | With a base delay of at most 50 ms |
|---|---|---|
| Served/s | 930 to 1,270 | 550 to 590 |
| Packets/s from clients | 370 to 470 | 610 to 630 |
| Slowest snapshot, s | 22.8 | 2.5 |

**That is a regression in throughput.** Clients' requests alone keep the queue full, so each packet that the windows give up goes to them. The likely
fix is a small receive window for flooding connections, which would make their kernels coalesce requests. It is untried.
A node that may learn a base delay of 200 ms (0361c0d) served 920 to 1,170, but a snapshot took 15.2 s. Neither meets both goals. The second is in, because it is about as good as the old code
in throughput and better in snapshots, while the first (e4815ea) fails two fifths of the payments that the old code served.

## What failed

- One target of 40 ms cost up to 40% of a slow node's peak. The target now follows the rate, up to 80 ms, and is low only beside a light client.
- A single retransmission counted as congestion, and loopback has those. It now takes four.
- Tracking the keys of each refused write left 30% of the peak under immediate resends. Refusing a connection's whole backlog left 71%.
- A closed loop of 8,192 was taken for an overload: its backlog gathered on the node with the smallest window. Admitting half of a bounded backlog ended most of that.
- In the model of 100 senders, each took a hot shard's queue for its base delay: 7,601 commits and 6,102 `UNKNOWN`. With that base bounded, 12,992 and none.
- In the model of a capped network, limits below one write gave 10 commits a tick, because resends to all replicas kept a stalled node saturated. Without those it is 33.

## Catch-up and stalls

Behind a full link, catch-up yielded for ever. After 10 s it now competes, and the delay makes admission slow the live writes: the model catches up in 11.5 s.
A first stall cannot be told from a failure, so it gives `UNKNOWN` after 200 ms. A node that has just resumed from one is awaited for 800 ms.

## Limits only where they help

The sections above describe the first version. On 48 virtual machines it starved the nodes that lost processor time to their hosts: one took 120 ms a write at any
load, and committed 40 to 100 of 833 transfers a second, but 1,500 to 1,800 once its window opened. Now:

- A node aims at 200 to 500 ms, with at least 512 transfers. The low targets apply only while pipelines are refused, or wait beside a light client.
- The network counts as the bottleneck only while writes also fail. Its target halves with each loss, and then rises again. That replaced the special case for high rates.
- A silent participant gives `UNKNOWN` as soon as it is suspected, as in 0.2.1. The wait of 800 ms weakened P4.
- A snapshot's PREPARE drains a congested network, in place of the drains on the wall clock, if the node has refused writes for 3 s already.

An early build of this carried 60,000 transfers a second on those machines without refusals, but failed 7,868 payments in the 30 s after a cold start.
All other figures are from models. With 400 senders, a hot shard stayed busy without credits from the receiver, once a late answer suppressed resends
for up to 750 ms: 32,037 commits and no `UNKNOWN`, against 26,641 and 50.

Early answers cost throughput in the model of a capped network. It committed 1.4 transfers a tick in a burst while each suspicion caused a resend to all replicas,
14 while timeouts could pass for a base delay, and 7 when a lost write counted as only slightly late. The constants of `pace/network.go` were chosen on that model.

## Why resends outlasted a burst

With early answers, `TestPacketLimitedClusterCommitsDuringABurstAndRecovers` failed, and over 40 variants of the constants did not help. A trace of each node's
queue did: one node's backlog grew to 353 packets while almost nothing committed there. An attempt that fails early frees its window, but costs the silent node
about five packets where a commit costs two or three. The first version had hidden that by waiting 800 ms. The changes below are cumulative.

| Cause | Change | Commits a tick in the burst | Seeds without lasting resends |
|---|---|---|---|
| | None | 16 | 0 of 1 |
| A window's change is proportional to its rate, which is 0 if all writes fail, so it never fell | A slow round with a failure takes a third | 19 to 20 | 0 of 4 |
| Each withdrawal went to three replicas, behind the request that it withdrew | On a congested network it joins the next packet | 22 to 24 | 4 of 8 |
| A queue that others filled passed for a base delay | The base is the fastest write at the lowest limit | 22 to 25 | 6 of 8 |
| Nodes left the network limit while one peer was still saturated, whose losses were too few to start it again | It lasts 5 s longer | 22 to 25 | 8 of 8 |

Without the third change, 10 of 12 seeds pass. Deferring aborts too, or keeping a suspicion until the next tick, gave 6 of 8 each, and neither is in.
A first drain only blocked `TryAdmit`, which is all that the model calls, while `Admit` granted the write at once. `drain_test.go` now goes through `Admit`.

## A flood makes a node slow at any load too

The first version of these limits served only 71 to 75% of the fair client in `overload/beside-a-flood`, where the one before served 94 to 97%. Refusing the flood kept the
delay above the target, so the window fell to 64 transfers, and a third of that is too little for the fair client. Two or three runs each, on four shared cores:

| Change | Fair client served, % |
|---|---|
| A timeout of 50 ms for pipelines | 61 to 76 |
| A lowest limit of 128; of 256 | 61 to 79; 87 to 98. Both exceed the p99 of 70 ms in the model of a small node. |
| The fastest write sets the base delay only on a congested network | 82 to 91 |
| With that, light clients share at least 512 transfers, and the lowest limit beside them is 256 | 79 to 99 |
| With that, a client that was admitted less than its share counts as light | 90 to 95. Flooding clients then took turns as light ones, and the model's p99 rose to 460 ms. Not in. |
| In its place, a blocked window does not refuse a light client within its share | 88, 98 and 100, with 65 to 76% of the peak served in all |

## Catch-up tells admission

Catch-up behind a full link had relied on its delay of 200 ms to slow the live writes, which is now below their target, so the model never caught up. Letting it
cause 550 ms caught up in 27 s, but writes took 850 ms, and its credit then had no effective bound. It now calls `YieldNetwork` when it is starved, and catches up in 33 s,
with 70% of the writes committed. The first version took 11.5 s, because it slowed writes on any congested link.

## The usual rate is a floor

On 16 virtual machines, a power loss of two made the hot account's leader refuse, which lowered its target to 100 ms. It had lost over half of its processor time, and took
200 ms at any load. Its limit fell from 466 to 4 transfers, it committed 15 to 400 of 2,000 a second for 9 s, and 13,952 payments failed. In a model, failed writes
reproduce that, because they cut the limit and prevent a new base delay; an uneven delay alone does not. A node now keeps room for its usual rate at four times its
usual base delay. The model serves 2,500 of a usual 2,000 a second, against 1,400. The floor is suspended for a starved catch-up, which otherwise never ended.
