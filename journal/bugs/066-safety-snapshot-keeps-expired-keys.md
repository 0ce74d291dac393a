# Safety snapshots kept expired keys

**Found by** an independent model that checked recorded histories. 9 of 9 had keys about 800 ms past due.

**Cause.** A fenced shard deletes no expired keys, and cuts skipped it when they logged their time.

**Fix.** A cut logs its time on fenced shards too.

**Cost.** A fenced shard with overdue keys must commit one entry for a cut, like any other.

**Test.** kv `TestCutOfAFencedShardHasNoOverdueKey`.
