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
