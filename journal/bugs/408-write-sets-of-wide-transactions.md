# Write sets made wide transactions time out

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** 64 connections pipelined transactions of 100 `SET`s over 90 shards on three nodes. Under 30 committed in 15 s, and the rest got `UNKNOWN`.

**Cause.** The fix of bug 53 sent all writes to each of some 60 shards, which turned 12 KB into 700 KB.

**First fix.** The write set goes to the home and two other shards, or to as many as fit in 16 KiB. A redo also takes it from a shard that has only
an intent. If all those shards are lost, the others list the transaction, as they do without write sets.

The load saturates four shared cores, so the figures vary widely. Each is one run of 15 s.

| Design | Committed | `UNKNOWN` |
|---|---|---|
| No write sets | 16,815, 8,216, 5,736, 4,400 | 0 |
| Six copies, and the list of shards for the others | 4,542 | 607 |
| Three copies, and that list | 7,231, 8,015, 3,607 | 337, 334, 1,358 |
| **Three copies, and nothing for the others** (chosen; run in turn with the last two of the first row) | 7,130, 8,118 | 516, 32 |

**Cost.** Such a transaction still logs its writes four times.

**Tests.** `TestOnlyAFewShardsOfAWideTransactionGetItsWrites`, `TestRedoTakesTheWritesFromAShardWithAnIntent`, `TestRedoOfLargerTransactionsCompletesOrListsEach`.

## Admission

The remaining `UNKNOWN` replies had three causes. A build that logged the number of transactions in progress at each one showed the last two.

1. The node's limit counted a transaction of 100 keys as one, so it admitted seconds of work.
2. The fix of bug 83 stops counting a transaction whose shard is silent for 250 ms. A backlog of wide ones does that to most shards.
3. A barrier exempted every transaction that arrived during its hold.

**Fix.** A transaction has a weight of one for every 4 steps and every KiB, up to 256, in the node's limit and in the depth of its pipeline. From a weight of 8 it is *heavy*.
Heavy ones have [a limit of their own](643-heavy-transactions-refuse-transfers.md), keep counting while their shard is silent, and a barrier exempts at most half of that limit.

Three nodes shared five cores, with 90 shards, for 10 s. All six runs ran at once on an otherwise idle machine.

| Load | Before: committed; `UNKNOWN` | After |
|---|---|---|
| 64 connections, 64 deep, 100 keys of 100 bytes | 1,790; 3,860 | 8,790; 109 |
| 64 connections, 32 deep, 3 keys of 20 KB | 710; 2,268 | 3,615; 126 |
| 200 connections, unpipelined, 900 keys | 200; 466 | 1,075; 16 |

Alone on those cores, the first load had no `UNKNOWN` in four runs. The others had none in one run each. Release 0.2.0 had 4,130, 1,175 and 0, in one run each on a busy machine.

**What remains.** On saturated cores a node still stalls now and then for over 160 ms, which [gives `UNKNOWN`](095-rolling-restart-gives-unknown.md). A few transactions also exceeded 1.5 s there.

**Cost.** A closed loop of heavy transactions gets `TRYAGAIN` at a lower concurrency. Those of a shard that does not answer can cause the refusal of other heavy ones.

**Tests.** `TestTransactionsCountTowardTheLimitsByTheirStepsAndBytes`, `TestHeavyTransactionsCauseTheRefusalOfOnlyHeavyOnes`, `TestClosedGateExemptsABoundedWeightOfHeavyTransactions`.
