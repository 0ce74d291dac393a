# Write sets made wide transactions time out

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** 64 connections pipelined transactions of 100 `SET`s over 90 shards on three nodes. Under 30 committed in 15 s, and the rest got `UNKNOWN`.

**Cause.** The fix of bug 53 sent all writes to each of some 60 shards, which turned 12 KB into 700 KB.

**Fix (partial).** The write set goes to the home and two other shards, or to as many as fit in 16 KiB. A redo also takes it from a shard that has only
an intent. If all those shards are lost, the others list the transaction, as they do without write sets.

The load saturates four shared cores, so the figures vary widely. Each is one run of 15 s.

| Design | Committed | `UNKNOWN` |
|---|---|---|
| No write sets | 16,815, 8,216, 5,736, 4,400 | 0 |
| Six copies, and the list of shards for the others | 4,542 | 607 |
| Three copies, and that list | 7,231, 8,015, 3,607 | 337, 334, 1,358 |
| **Three copies, and nothing for the others** (chosen; run in turn with the last two of the first row) | 7,130, 8,118 | 516, 32 |

**Cost.** Such a transaction still logs its writes four times, and admission counts transactions and not bytes, so some get `UNKNOWN` under overload.

**Tests.** `TestOnlyAFewShardsOfAWideTransactionGetItsWrites`, `TestRedoTakesTheWritesFromAShardWithAnIntent`, `TestRedoOfLargerTransactionsCompletesOrListsEach`.
`TestKnownIssueCoordinatorAdmitsWriteSetsWithoutAByteLimit` shows the missing limit, which is the likely cause of the `UNKNOWN` replies.
