# 2670: `complete_until` was later than lost writes if the survivor had left the shard's group

**Found by** an independent model that tested the core. Release 0.3.0 has it.

**Symptom.** A move ended in the shard's group while the system group had no majority, and the shard's voters were then lost. `shard recover` continued from the source of the move.
151 to 160 of about 180 acknowledged writes were missing although they preceded `complete_until` (3 of 3 runs).

**Cause.** A follower counts itself as current until its leader queries it. A leader sends a removed voter neither entries nor queries, and that replica need not learn that its removal is committed.
Only the topology suspended it, which needs a coordinator.

**Fix.** For 5 s after a removal, and whenever a replica that is no voter asks whether it still leads, the leader tells that replica that it is not current.
The notice is an existing signal, which followers of earlier releases ignore.

**Rejected.** A rule in the follower alone misses a removal whose entries it has not received. A resignation would make the source of every move campaign, and a repeated query would show it as catching up.

**Cost.** Two signals in each tick until the removed replica is suspended, and one for the rest of those 5 s. The bug remains while the leader or the removed replica runs an earlier release.

**Test.** multiraft `TestLastContactTimePrecedesTheWritesThatARemovedVoterMissed`.
