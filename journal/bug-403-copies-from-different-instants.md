# Copies of all disks from different instants have partial transactions (open)

**Found by** the model that fixed bug 53, from a lead of an earlier tester.

**Symptom.** The data directories of a running cluster were copied one after another. The cluster started from those copies and served
half of a transaction that had committed between two of them.

**Cause.** A peer exposes an outdated disk only by the log position that it has stored for it, and that position can be older than the peer's
own log. The start then looks like one from copies of a stopped cluster.

**Status.** No fix was built. The redo of bug 53 could complete such transactions, but it needs every shard to stay silent from its first
election on. Nodes would have to agree on that before they start their groups, and a restored volume snapshot is not recognized as a copy at all.
Stop the cluster before copying its disks, or restore a snapshot.

**Test.** `TestKnownIssueCopiesFromDifferentInstantsHavePartialTransactions`.
