# A slow leader kept its shards beside two recovering peers

**Found by** an independent model that tested the barrier, on the first version of [relief](../relief.md). No release had it.

**Symptom.** Two nodes had stalled a few times, and were fast again. The third then stalled for 90% of the time, kept all leaderships for 18 s, and was not shown as slow.

**Cause.** A node counted as slow for its whole recovery time, of up to 80 s, and a slow node was neither a reference nor a successor.

**Fix.** After it has kept up for 500 ms, it reports that. It then is a reference, and a successor where no other is. It takes one shard at a time, unless the leader is far slower.

**Test.** `TestPeersThatWaitForTheirRecoveryRelieveASlowNode`.
