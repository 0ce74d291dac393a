# Transfer latency against a plain SET

Goal: at a moderate rate, the p99 of a transfer is at most 4 times that of a SET. A transfer on four shards is three rounds of
replication (prepare, decide, resolve), four messages in sequence, and seven log entries. The floor is therefore a little over 3, and
the first and last rounds each wait for the slowest of three shards.

On the 32-core machine at 2,000/s, `go run ./benchmarks workloads/txn-latency` gave ratios of 4.8, 2.9 and 2.5. Other work kept its
load average above 190, so they say little.

On a quiet 8-core VM that runs six servers and the generator (`stillpoint bench --rate R --chains 0 [--workload ledger]`, 60 shards,
6 s), p99 in ms:

| Rate | SET | Transfer | Ratio | Cores used by transfers |
|---|---|---|---|---|
| 300/s | 2.22; 2.15; 2.52 | 6.74; 6.11; 6.38 | 2.5 to 3.0 | 3.1 |
| 1,000/s | 1.81; 1.83; 1.95 | 7.01; 7.97; 10.28 | 3.9 to 5.3 | 4.5 |
| 1,000/s, later | 2.35; 2.67; 2.36; 1.84 | 7.84; 9.46; 9.05; 10.18 | 3.3 to 5.5 | 4.5 |
| 2,000/s, 180 shards, one causal chain | 3.33 | 14.71 | 4.4 | 5.0 |

The goal is missed on that machine from about 1,000/s: seven times the entries make rounds queue behind each node's log sync, which
the SET load does not. In the profile, system calls are 39% (mostly socket writes and fdatasync), the scheduler 12%, the state machine
9%, and the coordinator without its socket writes 5%.

## Running the coordinator inline

Each input of the coordinator wakes its goroutine, about nine times along a transfer's critical path. I tried running inputs on the
goroutine that delivers them. Alternating runs:

| Variant | p99 at 1,000/s | Peak transfers/s |
|---|---|---|
| Own goroutine | 8.51; 9.49; 8.02 | 11,224; 14,297; 13,473 |
| Inline for packets and new requests | 7.85; 7.10; 9.46 | 13,972; 12,960; 13,321 |
| Inline for everything | 6.17; 5.66; 8.39 | 11,328; 12,608; 11,790 |

That looked like 25% less latency for 10% less throughput, so I built an adaptive version, inline up to 8 open transactions
(a50e813, reverted by 08fb75d):

| Variant | p99 at 1,000/s | Peak transfers/s |
|---|---|---|
| Own goroutine | 7.84; 9.46; 9.05; 10.18 | 13,258; 11,490; 10,476 |
| Adaptive | 10.24; 10.26; 8.62; 8.82 | 11,782; 11,541; 10,925 |

The gain did not repeat, so the first result was probably noise. The simpler loop stays.

## Where the time goes

On a quiet 32-core machine, with 6 nodes on one disk at 2,000/s, the ratio is 5.2 to 5.8: p99 9.18, 11.34 and 9.46 ms against 1.78, 2.03
and 1.63. Temporary timers in one node gave these medians of three runs, in ms:

| Stage | Under SET, p50 | Under transfers, p50 | Under transfers, p99 |
|---|---|---|---|
| A proposal waits for the leader's running sync | 0.03 | 0.23 | 0.97 |
| From there to its commit | 0.61 | 0.97 | 1.80 |
| Apply | 0.04 | 0.05 | 0.36 |
| One log sync | 0.31 | 0.34 | 0.76 |
| Prepare: two messages and the slowest of three shards | | 1.91 | 3.97 |
| Decide | | 1.31 | 2.59 |
| Resolve: as prepare | | 1.89 | 3.91 |
| The whole transfer, in its coordinator | | 5.22 | 8.13 |

Under SET a node's log is syncing a third of the time, and under transfers its writer is busy five sixths of it. So each round also waits for the rest of a sync
at the leader and again at the follower, and takes 1.3 ms instead of 0.7.

I counted 30 goroutine wake-ups on a transfer's path against 8 for a SET, and expected that removing 8 would show on a machine with idle
cores. It did not. Three alternating runs of 3 s each:

| Variant | Transfer p50 | Transfer p99 | Peak, thousands a second |
|---|---|---|---|
| Unchanged | 5.64; 5.51; 5.33 | 9.18; 8.96; 8.38 | 36.2; 37.6; 37.1 |
| Coordinator inline | 5.42; 5.58; 5.40 | 8.71; 8.95; 8.62 | 37.4; 35.9; 36.4 |
| Its proposals sent to followers during the leader's sync | 5.09; 5.52; 5.48 | 9.06; 9.57; 9.55 | 29.3; 28.6; 28.4 |
| Both | 5.02; 5.30; 5.20 | 8.86; 9.35; 9.04 | 31.2; 28.0; 29.6 |
| Inline, and proposals sent whenever a Raft packet arrives | 5.02; 5.54; 5.20 | 8.55; 9.36; 8.55 | 30.5; 28.7; 29.8 |
| Inline, and all proposals sent at once by the timer goroutine | 4.74; 4.75; 5.38 | 8.57; 7.70; 9.41 | |
| `GOGC=800` | 5.54; 5.70; 5.60 | 8.03; 8.00; 8.16 | 36.2; 37.7; 35.2 |
| Inline, sent during the sync and on each packet, `GOGC=800` | 5.09; 5.20; 4.89 | 8.73; 8.21; 7.63 | |

SET's p99 was 1.59 to 1.99 in the variants that measured it. The best single ratio was 4.0, in a run whose SET was slow, and no median was
below 4.4. Sending early trades a fifth of the peak for a few percent, and the larger heap costs memory. None was kept.

## Not built

- **A round less under the same recovery rule** does not exist. Reads consult nothing, so the outcome must be durable on every
  participant before the reply. The rule needs the record to be durable before that, and the record needs the intents.
- **Overlapping the decision** with the prepares or the resolves changes the rule, and so every snapshot reader and the restore. It removes
  the cheapest round, a quarter of the time, and no entry. From the stages above I estimate a ratio of 4.2, from 5.6, so the goal would
  probably still be missed.
- **Acknowledging before the resolve** would make reads consult the id's shard, and so depend on its availability.
- **Several log syncs in flight** would remove both waits, about 0.5 ms of each round, if the disk overlaps them. It is the next thing to
  try, but it would shorten a SET's tail too.

## Recovery time

From a SIGKILL of the coordinator just before or just after its decision, to the success of a plain write that waits for the orphan:
0.230 to 0.233 s in six runs (3 nodes). That is the search interval of 200 ms plus two rounds. The simulator checks the 2 s bound.
