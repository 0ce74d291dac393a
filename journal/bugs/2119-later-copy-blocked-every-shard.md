# A copy that stayed out blocked every shard

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** Four copies from before a restore and one from after it never served, although each shard had two replicas.

**Cause.** The later copy answered polls and pings, so it counted as up. The redo of the copied shards waited for its marker.

**Fix.** A node that stays out fails polls and pings, and the coordinator marks it as down.

**Tests.** health `TestNodeThatStaysOutFailsPollsAndPings`.
