# An intact majority waited after a recent move

**Found by** an independent model that tested the core. After a power loss within 90 s of a move, a node waited for the node that the shard had left.

**Cause.** The cached topology was saved at once only if a peer was lost, not if one was added.

**Fix.** It is saved whenever the set of witnesses changes.

**Cost.** One more synced file on each affected node for such a move.

**Test.** membership `TestMajorityOfAJustMovedShardRestartsAlone`.
