# Transient read errors left all replicas damaged until a restart

**Found by** an independent model that tested disk faults.

**Symptom.** After a few seconds of EIO on all nodes under a read-only load, reads, writes and snapshots worked, but all shards stayed under-replicated.

**Cause.** A failed read marks a replica damaged without halting it. Only halted replicas were tested again, and a damaged one is no repair source.

**Fix.** Every 5 s, a node repeats the first and the last failed read of each damaged replica that still applies entries. If both succeed, and no checksum has failed,
the damage ends. With EIO injected into three servers for 5 s, the cluster was healthy 1 s later; before, it was not after 40 s.

That fix caused bug 482.

**Rejected.** Treating them like halted replicas would make nodes exit while they still serve. Verifying all files first would take hours on a large node.

**Cost.** A third block that stays unreadable is forgotten until its next read or scrub.

**Test.** `TestTransientReadErrorsOnAllReplicasEndWithoutARestart`.
