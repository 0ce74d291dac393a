# Volume snapshots of different instants beside a shard that is down

**Problem.** Nodes that start on such snapshots can have half a transaction. Restarted shards wait for the transaction checksum, which
needs every shard. If one is down, the others serve after 5 s, and a client can read that half
(`TestLimitVolumeSnapshotsServeHalfATransactionWhileAShardIsDown`). This is a second analysis, without a prototype. The issue stays.

Each disk is a state that its node really had, and the files keep their identity. So the start differs from one after a power loss only
in what the disks say about each other.

| Option | Why not |
|---|---|
| Wait for the missing shard | After a power loss that destroys one shard, all shards would stop until `shard recover`. That is the more common event. |
| Add up the sums of the available shards | Each transaction with a part on the missing shard leaves a remainder, so the total is almost never 0. |
| Keep a sum for each pair of shards | Any subset could be checked, but a header would grow by 8 bytes for each other shard, and a commit would update one for each participant. |
| Compare the times of the last writes of the nodes | A rolling crash, or an idle shard, gives the same spread. An idle node that writes a heartbeat narrows the window, but snapshots within it still differ. |
| Run the redo among the available shards | It would find a transaction whose two halves are both available. But it needs a coordinator, which the same outage can lack, and it would read the evidence of every shard after each power loss with a shard down, before any serves. |

Even the last option leaves a wrong answer. If the missing shard has the only later state, no available disk shows that the transaction
happened, and the other half reads as absent although it was acknowledged. That is a rollback without a witness, which no system can decide.

**What would help.** The partial redo is the only option that narrows the case without a cost in steady state. It is worth building only if
operators do start from unaligned volumes, instead of restoring a snapshot as the manual says.
