# 2491: `shard recover` never ended while a sync took 800 ms

**Found by** an independent model that tested the fixes of restores, from the lead of one that tested operations.

**Symptom.** The command waited for the shards to complete their transactions until the delay ended, and they refused even reads. 0.3.0 has the bug.

**Cause.** Each call of the redo begins with a command, which was given up after 1.5 s like that of a client. One unknown outcome repeated the whole redo. Bug 098 had the same cause.

**Fix.** The commands of a redo, a checksum round and a start check have 15 s. The redo needs their results, so waiting for the applied index, as a fence does, would not do. A client's
proposal keeps its 1.5 s, also in the same entry or behind such a command. The redo visits up to 8 shards of a leader at once, so that they share its syncs.
The script's recovery of 8 shards now takes 79 s with syncs of 800 ms, and 184 s with 1.6 s.

**Cost.** If the followers' disks hang, those checks notice after 15 s instead of 1.5 s. One node may serve 8 of the redo's 32 concurrent calls instead of one.

**Tests.** `TestRecoveryEndsAlthoughEachAppendExceedsTheDecisionTimeout`, `TestLongerDecisionTimeoutDelaysNoOtherProposal`.
