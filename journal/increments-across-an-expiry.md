# Pipelined increments across an expiry

## Problem

    SET k 6 PX 5; TXN b INCRBY k 1 IFGE o 0; TXN c INCRBY k -2; GET k

One connection could read 1, which is the order c, expiry, b. Request order allows only 5, nil, -2 and -1. Unguarded increments had no
order among themselves, because they commute. They do not commute with an expiry, and only the key's shard knows that it has one.

## Options

| Option | Result |
|---|---|
| Make every increment a predecessor of the next | Not built. All credits of a hot account would decide in a chain, and restart together. |
| Resubmit a refused increment from the front end | Not built. A later guard would count the refused transaction as ordered, and overtake it. |
| **Flag the increment, refuse it on a key with an expiry, and repeat it after the earlier ones are answered** | Keys without an expiry need no further message, byte or round. |
| The same, but repeat it as an ordinary successor | Not built. It would share rounds again, but needs a link through an earlier increment that has failed and is already ordered. |

The flag is on the operation, so a counter with an expiry does not serialize the transactions that share only a hot account with it.

The cases that needed a rule:

- **The wait is transitive.** The previous increment can fail on another shard while the one before it is still pending.
- **A single-shard transaction cannot be refused and repeated**, because its successors follow it into the log without naming it. It is
  executed as one action only behind others of its kind. Behind a pending increment that votes, it votes too, and so do those behind it.
- **A refused waiter cancels its successors**, or a queued guard would be evaluated without the increment before it.

Removing any of these rules fails `TestPipelinedIncrementsKeepTheirOrderAcrossAnExpiry` or `TestOvertakingIncrementIsRefusedOnlyBeforeAnExpiry`.

## Figures

Three nodes and 16 shards on one shared machine, one run each. The old build is 7903ee0.

| Load | Old | New |
|---|---|---|
| The pipeline above on 16 connections, with `PX` from 1 to 15, while a node is drained four times: replies of 1 | 1,630 of 38,359 | 0 of 27,269 |
| 2,000 pipelined two-shard increments of a key without an expiry | 50 ms | 38 ms |
| The same on a key with an expiry | 48 ms | 2,458 ms |

The last row is the cost. As with other waits for predecessors, a transaction that is still queued after 3 s gets `TRYAGAIN`.

## The cost to transfers

The ledger workload, whose keys have no expiry, ran on three nodes and 90 shards for 4 s a load, with the builds in turn. a98de6b also has the resend budget.
No run had a failure, a resend or a violation.

| Machine | Load | Figure | 373704a | a98de6b |
|---|---|---|---|---|
| 32 cores, which lost a fifth to a third of their time to the host | 8,000/s, 30% on a merchant | p99, ms | 9.7; 6.9; 10.0 | 15.0; 19.2; 15.1 |
| | 8,192 in flight, half on a merchant | Thousands a second | 97; 128; 113 | 98; 106; 97 |
| | 512 in flight, no merchant | Thousands a second | 36; 41; 38 | 59; 39; 51 |
| 24 cores of a shared machine, with priority | 8,000/s, 30% on a merchant | p99, ms | 6.7; 7.2; 7.6 | 7.6; 6.6; 8.0 |
| | 8,192 in flight, half on a merchant | Thousands a second | 144; 130; 135 | 143; 134; 140 |
| | | Per CPU-second | 7,590; 7,150; 7,410 | 7,660; 7,120; 7,470 |

On the first machine, the new build was worse with a merchant, and better without one, which the change cannot cause. The loads with a merchant were therefore repeated
on the second, where the builds do not differ beyond their spread.
