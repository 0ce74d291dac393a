# Guarded debits on one connection

## Problem

Pipelined commands take effect on each key in request order, so the connection's reader made an `IFGE` wait for all earlier increments of
its key, and the reverse. Each wait was three rounds of replication, and blocked everything behind it. valkey-go and ioredis put all
callers on one connection, so a hot account was slow unless the application knew the keyword `UNORDERED`. The benchmark sent that keyword.

## Options

| Option | Result |
|---|---|
| Wait in the reader | Correct; a quarter of the throughput (below) |
| `UNORDERED` | Fast, but not the `TXN` of the interface, and a debit could fail by overtaking its credit |
| Run at once, with the guard raised by all pending debits | Not built, because it is wrong. The second debit passes its raised guard and commits, another client empties the account, and the first debit fails. |
| Send the prepares in order on one stream | Not built. A resend, a change of leader or a conflict reorders them. |
| **Prepare at once, and order only the decisions** | |

No guard has to be raised. Escrow already guarantees that intents which are held together commute. It is enough that a transaction does
not decide before its predecessors hold their intents: that is two-phase locking with the lock points in request order. All transactions
of a connection have the same coordinator, so this needs no message and no stored state.

The cases that needed a rule:

- **A speculative prepare fails.** Its credit may not have arrived, so it is repeated in its turn. A false guard on a shard without
  predecessors is final at once, so a poor customer does not hold up the merchant's queue.
- **A predecessor has to wait**, perhaps for a successor's intent. All its successors release theirs. I expected the random test to
  need this rule, but it passed without, because the 60 ms timeout also breaks the deadlock. A test in which time stands still covers it.
- **Wasted work.** Restarting all successors after each conflict is quadratic, so a transaction speculates at most three times.
- **A decision is barred after successors have passed it.** A new attempt would come after them, so the reply is `TRYAGAIN`.
- **Single-shard transactions** have no intent, and follow each other into the log. A false guard used to be reported even on a key with
  a queue, which would have overtaken a waiting credit. They now wait.

`TestPipelinedTransfersHaveTheOutcomesOfRequestOrder` runs two connections with reordered packets, and searches for a serial order that
explains each history. The mutation test removes four of these mechanisms, and each removal fails a test.

## Figures

A quiet 32-core machine, 6 nodes, 180 shards, 3 s after 1 s of warm-up, three alternating runs, thousands of transfers a second. Every run
passed the ledger check. The old build is a569180; the new one also has other changes of the write path.

    stillpoint bench --dir D --chains 0 --workload ledger --peak --concurrency 512 --opening-balance 1000000

| Load | Old, ordered | Old, `UNORDERED` | New |
|---|---|---|---|
| As above | 7.7; 8.0; 8.0 | 37.1; 32.2; 36.8 | 34.4; 32.7; 33.1 |
| `--connections 1` | | | 34.0; 35.7; 35.5 |
| `--no-pipelining` | 32.0; 33.8; 33.6 | | 36.8; 33.3; 34.1 |
| `--opening-balance 10000` | | 20.0; 24.2; 39.8 | 37.3; 23.0; 20.9 |
| `--opening-balance 1000` | 7.5; 6.4; 7.0 | 19.1; 24.4; 12.2 | 19.3; 22.0; 29.6 |

Three earlier runs of the new design gave 36.2 to 37.6 for the first row, so order costs between nothing and a tenth. The last two rows
follow the random walk of the merchant's balance. Near zero, debits queue in either design, and p99 is 110 to 240 ms instead of 20.

## CPU

512 outstanding transfers give 1,800 to 2,000 per CPU-second. In the profile, system calls are 20%, the scheduler 12%, the state machine
22% and the coordinator without its socket writes 8%; 44% of the allocated bytes are Raft's messages. No function of the state machine
has over 3% of its own, and the largest are cache misses. `GOGC=800` changed nothing (1,923 to 1,965 against 1,941 to 1,992), nor did
running the coordinator inline (1,906 to 1,968).

The cause is the load, which is bound by latency: 512 transfers over 180 shards leave few commands in each log entry. With
`--concurrency 4096` the same build does 104,500, 116,000 and 114,000 transfers/s, at 4,587 to 5,011 per CPU-second and a p99 of 54 to
72 ms. I changed nothing for it.
