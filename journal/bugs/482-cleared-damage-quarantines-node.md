# A crash after a transient read error quarantined the node

**Found by** an independent model that tested the fix of bug 313, which caused it. No release had it.

**Symptom.** Read errors blocked the flush of one shard under load, and ended. After a kill 8 s later, two of three nodes quarantined their state, and all shards lost their majority.

**Cause.** A damaged follower may remove entries that it has not flushed. The end of the damage was logged before the next flush, so the start found a gap that no damage explained.

**Fix.** A replica whose log does not continue its durable state stays damaged, and is repaired from a peer. Its files count as readable, so it is a repair source too.

**Test.** `TestReplicaWhoseLogHasPassedItsDurableStateStaysDamaged`.
