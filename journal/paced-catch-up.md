# Pacing the catch-up of returning followers

## Problem

A zone that returned was worse than its loss ([payment-load-at-scale.md](payment-load-at-scale.md)): a p99 of 2.5 s in the worst second on 64
servers, and 42,098 failed payments with the hot leader capped at 50 Mbit/s.

One machine reproduces it: six servers in three zones, each in its own network namespace, 180 shards, 7,500 transfers a second of which 40%
involve the hot account, and a token bucket on the hot leader's interface. One zone is killed and started again.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The only bound on catch-up was memory, 32 MiB a node, which is 5 s of a 50 Mbit/s link. | Leaders that normally send 15 to 35 Mbit/s sent up to 640. A capped one stayed at its cap. | A delay-based window for each peer |
| Raft repeats a probe at each heartbeat response, and a probe had 1 MiB. | About 140 MB were sent for 50 MB that the followers logged. That probes were the whole excess is by reading. | A probe has one entry, and a chunk that was read is sent once. |
| The follower of a busy group could stay one disk read behind, because the entries that commit during a read were evicted. | `TestCatchUpEndsDespiteQueueingDelayAndSlowReads` fails without the change. | They stay in memory while the last chunk is read. |
| Only a restarted node declined leadership until all its groups were current. One that had been cut off or frozen led while it still caught up. | By reading; `TestReconnectedNodeLeadsOnlyOnceAllItsGroupsAreCurrent` covers it. | The time counts from the reconnection. |

## Design

The window starts at 16 KiB. It grows while a chunk's round trip, the follower's sync included, is within 10 ms of the fastest one, and
shrinks otherwise. So it needs no configured rate, and reacts to a full link, processor or disk at either end. Two exceptions keep it from
starving what matters:

- A group that has no quorum without a lagging follower is not paced, nor is the system group.
- Live traffic causes queueing delay too. So each byte that a lagging group commits permits 1.25 bytes of catch-up beyond the window, unless the
  delay exceeds 50 ms. The link has to carry 1.0 afterwards anyway.

Considered and not built:

| Option | Why not |
|---|---|
| A fixed rate | One that suits 50 Mbit/s never catches up at the pipelined peak. |
| A fixed small window | 64 KiB give 0.8 MB/s at a round trip of 80 ms, below the payment load. |
| A second connection | The queue is in the link, which both would share. |
| One window for the node | One slow follower would delay all others. |

## Measurements

On the simulated clock (`TestCatchUpLeavesTheLinkToLiveWrites`), with 5 MB missed and 2.1 MB/s of live traffic:

| Link | Groups | Caught up after | With the link always full | Slowest write |
|---|---|---|---|---|
| 24 Mbit/s | 30 | 5.4 s | about 5.5 s | 16 ms |
| 50 Mbit/s | 1 | 1.39 s | 1.20 s | 13 ms |
| 50 Mbit/s | 30 | 1.45 s | 1.20 s | 14 ms |
| 1 Gbit/s | 30 | 0.10 s | 0.04 s | 9 ms |

On real processes, one run each. The machine ran other work, at a lower priority. The four changes were measured only together there; three of them
have a mutant or a test of their own. Latencies are in ms.

| Run | 2823af6 | Paced |
|---|---|---|
| Cap of 42 Mbit/s, zone down for 10 s: worst p99 of half a second after the return; slowest write | 1,737; 2,431 | 104; 164 (507d41c) |
| Cap of 38 Mbit/s, down for 8 s: failed payments; worst p99 | 1,558; failed | 0; 3,932 (2993024) |
| 15 servers without a cap, down for 10 s: worst p99 at the loss; at the return | | 283; 52 (76b6926) |
| Nine 4-core VMs: p99 of the worst second at the loss; after the return | | 420; 183 |
| Three nodes, 300,000 SETs/s, down for 2 s: until the node leads again | 2.1 s | 2.3 s |
| The same after 4 s at 100,000 SETs/s, then idle | 2.1 s | 2.3 s |

The paced builds after 507d41c include changes to transactions. In the second row, both clusters stalled for 0.7 s while the returning processes
started, before any had connected, probably on the disk that all of them shared. The paced one worked that backlog off in 5 s, through a link with
hardly any spare capacity, and then stayed near 60 ms while catch-up went on. The other did not recover.

The cost is time behind a narrow link: in the first row, the hot shard's follower had not caught up 14 s after its return, against 10 s before.

Two earlier runs of the paced build, at normal priority under a load average of 200, had a median of 200 ms before any fault, a p99 of seconds after
the return, and with a cap of 28 Mbit/s, 7,216 failures. The returning processes took their CPU time from the others, and that cap is below the live
traffic. Pacing does not help a cluster that has no capacity for its third replica.

## Wrong guess

I suspected the return of the leaderships, eight a tick from each node. In the run on 15 servers, 150 of them moved within a second at a p99 of
40 ms, so that stays. It was not measured on more than 15 servers.

## The limits in 0.3

The log keeps up to half of `--memory`, at most 2 GiB or an eighth of the disk, and twice that while a live replica needs it.

For 10 s, missed log entries use only the capacity that live writes leave, unless the shard has no majority without them. After that
they slow live writes down on a full link. The node leads again once all its replicas are current.

A node receives several shards at once, each from the replica that is being drained, or else from the least busy one. After an interruption it keeps the finished shards, and
starts the unfinished ones again. A received state lies beside the old one until it is complete, so the disk needs free space for
one shard beyond its reserve. Without that space, one replica at a time may use three quarters of the reserve, if its new state frees space or
its shard has no majority without it.
A state that frees space may always take half of the free space. A nearly full node takes missed entries only up to a sixteenth of it. Any other replica stays behind, and the node is nearly full or logs `the state needs about N bytes`.
If writes outrun two transfers in a row, the next ones ignore the [rate limit](../docs/storage.md#background-work).
