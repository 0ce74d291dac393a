# Replicas that could not flush all removed the same entries

**Found by** an independent model that tested disk faults.

**Symptom.** Read errors blocked the flush of one shard on all replicas, under load and across a change of leader. The errors ended, and all nodes were killed.
Their files were intact, but acknowledged writes were lost, and the shard had no leader, in 3 of 4 runs.

**Cause.** A damaged follower removed unflushed entries because its leader had applied them. That leader could not flush them either, and did the same once it was a follower.
Bug 480 is the case of halted replicas.

**Fix.** Each second, a damaged follower asks its leader for the size of a complete state, which a damaged replica refuses. It removes only entries that were committed before such an answer.
0.2.0 answers that call too.

**Cost.** While a shard's leader is damaged too, and the shard takes writes, the logs of all its nodes can grow, not only the leader's.

**Tests.** `TestFollowerThatCannotFlushKeepsEntriesUntilAnIntactLeaderHasThem`, `TestIntactLeaderConfirmsEntries`.
