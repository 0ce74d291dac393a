# `shard recover` reused node ids

**Found by** an independent model that tested power loss and outdated survivors.

**Symptom.** New servers got the ids of two nodes that the survivor had never known. Those later booted as the new members, and erased the
only copies of 100 keys.

**Cause.** The recovery did not raise `LastNodeID`, and excluded only the absent nodes to which its outdated topology gave a lost replica.

**Fix.** Re-forming the system group excludes every absent node, and marks the next 2,000 ids as lost, so the existing checks make such
nodes exit with their data. Replica serials skip 4,096, and the topology version follows the clock.

**Cost.** An absent node whose shards are all healthy must join again as a new node. The topology grows by about 4 KB.

**Test.** `TestRecoveryExcludesNodesThatItsSurvivorNeverKnew`, `TestRecoverySkipsWhatOnlyTheLostNodesMayKnow`.
