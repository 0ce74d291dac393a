# 83: a stalled shard made a node refuse healthy shards' transactions

Found by an independent model that tested limits. With 5,000 transactions a second for a shard whose syncs took 3 s, their coordinator refused 539 of 7,000
pipelined transactions of other shards.

**Cause.** The waiting transactions filled the node's limit of 2,048 in 0.4 s. The limit for one shard starts only after 0.5 s.

**Fix.** Once another node's shard has answered nothing for 250 ms, its transactions give their permits back, as those that wait for a locked key do.
A shard that answers late still counts, so that overload is still refused. The same run then refused 0 of 5,920.

The same holds for a shard that the coordinator leads and that applies nothing, unless most of its shards are stalled. Only the Go test covers that case.

**Test.** `TestTransactionsOfAStalledShardDoNotFillTheLimitOfTheNode`.
