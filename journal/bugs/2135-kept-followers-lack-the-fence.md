# The kept replicas of followers lacked the fence

**Found by** an independent model that tested restores.

**Symptom.** In an idle cluster, one lost disk gave stale shards in the salvage copy. No write was lost.

**Cause.** A follower learns that an entry is committed from the next entry, and none followed the fence before the switch.

**Fix.** The leaders log the fence a second time before the safety snapshot. The restore waits at most 1 s for that, so a slow follower can still lack the fence. Its copy is then reported as stale.

**Test.** `TestKeptReplicasOfFollowersReplaceThoseOfAnIdleLeader`.

**Cost.** One more commit on each shard while clients are refused.
