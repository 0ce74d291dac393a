# Quarantined state took the space that its rebuild needed

**Found by** an independent model that tested storage. On a disk that was 65% full, 5 of 8 shards were still under-replicated after 120 s.

**Cause.** The state was erased once its node had left the topology. Without a spare node, that follows the rebuild on the same disk.

**Fix.** While transfers lack space, the node asks the leader of each quarantined group to confirm its term, and a current, undamaged majority without the old node.
If all do, and no recovery or restore may have dropped writes of that state, it erases the log and the engine. The identity and the evidence for peers stay.
A leader of 0.2.0 does not know the question, so nothing is erased then. The original case, at 69%, was rebuilt in 17 s.
The first version missed a state whose identity file was the damaged one, as an independent model found. Its node is now read from the owner files.

**Cost.** From the erasure to the end of the rebuild, those shards have no third, outdated copy.

**Tests.** `TestRebuildWithoutSpaceErasesOnlyRedundantQuarantinedData`, `TestQuarantineIsRedundantOnlyWithACurrentMajority`.
