# Refusing the excess of transfers

The goal at three times the peak: 85% of the peak, the excess refused within 100 ms, no leader lost, complete snapshots, and normal service 2 s
later. A closed loop of 8,192 should see no refusal. **Throughput is at about 85%, and most refusals take under 100 ms, but not all.**

## Problem

Three limits applied to a transfer, and each started its timeout at the socket read. A buffer of requests was admitted within that timeout,
so the excess stayed in the sockets. None of the refusals came within 100 ms, and their median was 3 s. The same limits aimed at 30 ms of
queueing, and caused 42,681 resends in 5 s of a closed loop (2823af6, on the VM below).

Replies are in request order. So a refusal in a pipeline is only as fast as the admitted transfers before it, while batching needs many of those.

## Method

`go run ./benchmarks overload/` uses three nodes and four connections to each, and times every request from its due time. "Idle" is a 32-core
machine with 8 threads a node. "VM" has 8 virtual cores and 2 threads a node, and is noisy. Each figure is one run. Other changes raised the peak between rows.

The peak was first that of 4 s on a new cluster. It is now a closed loop with the duration and the snapshots of the overload. The recovery check
first failed on any later slow interval, even without a refusal; it now ends at the first normal interval after the last failure.

## Options

All have one limit for the node, in the front end. It tolerates 200 ms of work, and falls only when a backlog persists. A refused request no longer
counts toward the depth of its pipeline. The front end then takes about 6% of an overloaded node's CPU, against 5% at the peak.

| Limit during overload | Where | % of peak | % refused in 100 ms | Why not |
|---|---|---|---|---|
| Halve it at intervals, to learn the base delay | VM, 6 s | 75 | 60 | The nodes share one queue, so one node's probe hardly lowers the delay, and the target rises. |
| A fixed 45 ms (8d240f1) | Idle, 8 s | 93 | 85 | |
| | VM, 60 s | 63 | 94 | A slow node would keep refusing at 80% of its peak. |
| A fixed 80 ms | VM, 15 s | 87; 71 | 44; 44 | |
| A fixed 150 ms | VM, 15 s | 92; 90 | 2; 2 | |
| 45 ms, raised if a falling limit does not lower the delay | VM, capped, 15 s | 40 | 39 | My reading: each node took the others' queue for a slow disk. |
| **The lowest limit that keeps 93% of the rate at twice the delay** | below | | | |

Without its probes, the last rule kept serving half of the load after a network cap was removed. All nodes probe at the same wall-clock time.

## Results (2cbca21; the idle run is 6149e15)

| Scenario | Peak/s | % of peak | % refused in 100 ms | Refusal p50, p99, ms | UNKNOWN | Normal after, s |
|---|---|---|---|---|---|---|
| Idle, 60 s | 192,769 | 84.6 | 94.3 | 50, 159 | 0 | 0.1 |
| VM, 60 s | 50,326 | 72.1 | 63.6 | 84, 282 | 0 | 0.1 |
| Half on a merchant, busy machine, 10 s | 105,025 | 78.2 | 86.1 | 54, 349 | 0 | 0.1 |
| Capped at 100 Mbit/s, VM, 60 s | 9,595 | 89.4 | 79.2 | 56, 1,157 | 1,656 | 0.3 |
| The same on a busy machine | 9,810 | 84.8 | 95.0 | 38, 1,026 | 2,480 | 0.7 |
| A client's pause of 5 s, busy machine | | | 29.8 | 179, 528 | 0 | 0, after a backlog of 2.3 s |

The revision before these had 56% of the peak on the VM. No overload in this table had an election, and every snapshot completed. The slowest took 17.5 s,
in the first row. No closed loop of 8,192 had a resend.

What remains:

- Refusals in the first second are late. Until then an overload looks like a burst, and the backlog of a pause is little else.
- A sudden cap leaves 0.7 s of admitted work, which takes 3 to 4 s to clear with almost no commits. I suspected resends and withdrawals, but builds without
  them did no better. The cause is unknown.
- Behind the cap, several closed loops of 2,048 counted 31 elections, as did one overload with a rejected rule. That is one node's leaderships. Barriers
  fail at those round trips, so this may be the hand-over from a blamed member. It did not recur in three runs that kept the logs.

## A failed node

`isolation/frozen-node` and `killed-node`: six nodes, 7,500 transfers a second, idle machine, the 2 s after the fault. Both goals were met without a change,
and no transfer that avoided the node failed.

| p99, ms | Quiet | Shared connection (goal 250) | Its slowest | Other connections (goal twice quiet) |
|---|---|---|---|---|
| Frozen | 5.8 | 179 | 215 | 5.4 |
| Killed | 6.2 | 20 | 41 | 5.8 |

## The front end's CPU

At the peak of SETs, three passes over a linked list of calls took a tenth of a node's CPU, in dependent cache misses. Arrays replace the lists, and small
complete requests are parsed in one pass. I did not measure the two apart.

| | Before | After (3470cd7) |
|---|---|---|
| `BenchmarkCommand`, pipelined SET, ns (busy machine) | 876; 793; 810 | 755; 741; 675 |
| The same for a TXN | 2,472; 2,298; 2,729 | 2,068; 2,027; 2,249 |
| Thousands of SETs per CPU-second of the cluster (idle) | 99; 107; 109 | 117; 111; 114 |

In two further pairs, 6149e15 did 120 and 120 thousand, and release 0.1 did 117 and 127.

## A flooded shard

Most of the delay in [shard-isolation.md](shard-isolation.md) follows the batches that the flooded shard has in progress, which share the proposal queue and the log's
frames with all others. A fixed limit on them shows that (`isolation/flooded`, idle machine, quiet p99 1.9 to 2.2 ms):

| Batches in progress | SET flood: others' p99, ms | Applied/s | APPEND flood: others' p99, ms | Applied/s |
|---|---|---|---|---|
| Adaptive, as released | 14.9 | 1,281,000 | 10.9 | 16,300 |
| 8 | 4.7 | 557,000 | 6.1 | 20,600 |
| 2 | 3.9 | 186,000 | 6.3 | 19,800 |

I kept the adaptive limit. A limit of 8 still misses twice quiet, halves a hot shard's peak, and would also allow it only 8 unpipelined writes at once.
A limit on each shard's bytes in a log frame is untried.
