# A busy shard retired the evidence of a partial transfer

**Found by** an independent model that tested the documented limits.

**Symptom.** After 512 MiB of further transactions on the healthy shard, the report listed nothing and had only `unlisted_until`.

**Cause.** Evidence over the size limit was retired oldest first without waiting for other shards, and the oldest is what concerns a lost
one.

**Fix.** That retirement now passes the same check of all shards as any other.

**Cost.** While a shard is unavailable, evidence grows without a limit of its own, as transaction ids already do.

**Test.** `TestEvidenceOverItsLimitIsKeptWhileAShardIsUnavailable`.
