# Exclusive intents against escrow

Unless stated otherwise, figures are from a quiet 8-core VM that runs all six servers and the generator, so it is short of CPU:

    stillpoint dev --nodes 6 --shards 180 --dir D --base-port 0
    stillpoint bench --dir D --workload ledger --peak --concurrency 512 --opening-balance 1000000 --duration 6s

One merchant account is in half of the transfers, as payer under `IFGE` or as payee. Every run passed the ledger check.

## Problem

An intent is held from its prepare to its resolve: two rounds of replication and two messages. If it excludes other intents, a hot
account can do one transfer in that time, about 300 a second, and twice that for the whole workload.

## Options

| Intents | Commit | Transfers/s | p99 ms |
|---|---|---|---|
| Exclusive (`canShareKey` returns false) | 08c409c | 647 (one run) | 1,290 |
| Escrow | 9134f07 | 14,221 in the paired run; 10,476 to 14,297 in six later ones | 57 to 87 |

On the 32-core machine, while other work kept its load average above 190, `go run ./benchmarks workloads/txn-merchant$` gave 14,005,
10,442 and 10,565 transfers/s.

Escrow keeps two invariants for every subset of a key's pending increments: the sum does not overflow, and each granted bound holds
without its own transaction's increment. The second is what makes an *unguarded* debit wait. The bounds are recomputed by a loop over
the holders, so there is no aggregate to keep consistent: prepare and resolve together take 1.8 µs with no other holder, 2.0 µs with
100 and 4.8 µs with 1,000 (`go test ./internal/kv -bench Prepare`, engine excluded).

`TestRandomTransactionsAreSerializable` decides and resolves random transactions in random orders, near overflow too, and replays
them on a separate serial model. The simulator's ledger does *not* notice when the second invariant is removed: all of its debits
guard the same bound, so each one's own guard implies the others'. The mutation test therefore names the model test.

## Balances near their bound

Escrow cannot grant more debits than the balance covers, so a poor hot account queues. With `--opening-balance 1000` the merchant's
balance is a random walk, and throughput follows it: 6,775, 12,136, 12,689 and 14,940 transfers/s.

I guessed that credits stuck behind a waiting debit were the main cost, and let unguarded credits pass the queue (a50e813, reverted
by 08fb75d). Alternating runs, transfers/s:

| Load | First in, first out | Credits pass |
|---|---|---|
| `--opening-balance 1000` | 12,689; 12,136; 14,940 | 7,039; 12,828; 13,063 |
| `--accounts 20 --opening-balance 500 --concurrency 128` | 4,174; 2,186; 2,445 | 3,359; 3,444; 3,494 |

No gain outside the range, so the queue stays strict.

## Deadlock and starvation

Considered, not built:

- Wait-die needs priorities from clocks, and on a hot key most transactions are younger than some holder and die repeatedly.
- Parallel waiting with a timeout deadlocks whenever two poor accounts pay each other, and pays the timeout each time.
- Always preparing in shard order costs a transfer five rounds instead of three.

Chosen: the first attempt prepares in parallel and never waits; after a conflict, a second attempt takes the shards in ascending
order and queues at each. Newcomers see the queue as a conflict, so they cannot starve it. The second attempt gives up even the
intents that it could keep. Keeping the attempt number would let a late release remove an intent that a repeated prepare had just
reported as held. The cost is that a transaction over hundreds of shards is slow after a conflict.

## A duplicate prepare

With attempts as the only identity, a prepare that is delivered again after its resolve creates a second intent of a committed
attempt, and recovery applies the transfer twice. So the record lists the log-derived sequence of each intent that it commits, for
about 9 bytes a shard. That also makes every message safe to repeat, so the coordinator simply broadcasts to all replicas when it
does not know a leader. Without the check, the simulator fails at seed 12 (`the total of a snapshot is 5`).
