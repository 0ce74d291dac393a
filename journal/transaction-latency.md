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

## Not built

- Overlapping the decision with the prepares saves one round in three. It changes the recovery rule, and so every snapshot reader,
  and needs a model first. It is the next thing to try.
- Acknowledging before the resolve would make reads consult the id's shard, and so depend on its availability.

## Recovery time

From a SIGKILL of the coordinator just before or just after its decision, to the success of a plain write that waits for the orphan:
0.230 to 0.233 s in six runs (3 nodes). That is the search interval of 200 ms plus two rounds. The simulator checks the 2 s bound.
