# A removal without a topology version erased an accepted node

**Found by** the review of the fix of bug 2115.

**Symptom.** A node of 0.3.0 from an abandoned history refused the revoked certificate of an accepted node. That node took the refusal for its removal, and erased its replicas.

**Cause.** Release 0.3.0 states no version, and the revocation prevents fetching it. Such a removal still counted.

**Fix.** A node that has started from a copy or was accepted ignores it, and so does every node from cluster version 5 on, where 0.3.0 is no member. Any other node stops, and keeps its data.

**Tests.** identity `TestRemovalWithoutAVersionErasesNothing`.

**Cost.** During an upgrade with TLS, a node that was removed in its absence may keep its data directory, which the operator then deletes.
