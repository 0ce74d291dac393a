# Write sets made wide transactions time out

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** 64 connections pipelined transactions of 100 `SET`s over 90 shards on three nodes. Under 30 committed in 15 s, and the rest got `UNKNOWN`.

**Cause.** The fix of bug 53 sent all writes to each of some 60 shards, which turned 12 KB into 700 KB.

**Fix.** The writes go to the home and two other shards, or to as many as fit in 16 KiB. The others get only the digest and the list of shards, so
that each still shows which parts are missing. A redo also takes the writes from a shard that has only an intent.

**Cost.** A wide transaction stays partial, and is listed, if all shards with its writes are lost. On four shared cores, that load commits 7,200 and 8,000
transactions, and 4% get `UNKNOWN`. Without write sets it committed 8,200 and 16,800, with no `UNKNOWN`. With six copies it committed 4,500.

**Tests.** `TestOnlyAFewShardsOfAWideTransactionGetItsWrites`, `TestRedoTakesTheWritesFromAShardWithAnIntent`.
