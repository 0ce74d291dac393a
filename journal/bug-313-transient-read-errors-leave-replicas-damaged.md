# Transient read errors leave all replicas damaged until a restart (open)

**Found by** an independent model that tested disk faults.

**Symptom.** After a few seconds of EIO on all nodes under a read-only load, reads, writes and snapshots work, but all shards stay under-replicated.

**Cause.** A failed read marks a replica damaged without halting it, and `listUnrepairedGroups` returns only halted replicas.

**Rejected fix.** Listing all damaged replicas would make nodes exit while they still serve. The damage must be cleared without a restart, which was not attempted.

**Test.** `TestKnownIssueDamagedReplicasThatStillRunAreNotRetested`.
