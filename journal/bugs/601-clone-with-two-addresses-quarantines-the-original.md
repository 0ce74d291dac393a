# A clone with two former addresses quarantined a node of production

**Found by** the model that fixed bug 509, while it listed the cases for [the rules](../disk-and-cluster-identity.md#which-fork-may-a-node-follow).
Two clones had the addresses of their originals. One stopped, and its original returned to that address.

**Cause.** The handshake compared only the caller's address, which was right in both directions. The clone then showed the original a log sequence that it lacked.
A quarantined server of a clone could do the same by `rollback.check_quarantine`, which was not checked at all.

**Fix.** Each node reports a fork once it has stored it. Both ends of a handshake refuse a node that has reported a later fork than it shows. A quarantined state does not answer callers of an earlier fork.
The first version also refused later forks, and another independent model found a node that then waited for its quarantined peer for ever.

**Cost.** One commit of the system group for each node after a fork, and up to 10 bytes in the handshake's response.

**Test.** membership `TestCloneWithTwoFormerAddressesDoesNotQuarantineANodeThatReturns`; rollback `TestQuarantinedStateAnswersOnlyWithEvidence`.
