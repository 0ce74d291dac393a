# Later nodes that missed an acceptance served the given-up data

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** Nodes that had joined after the copies were frozen or down during `node accept-disk`. When they ran again, they served the given-up data and acknowledged writes, which were lost.

**Cause.** Only a call of an accepted node stopped them. The accepted cluster moves to a new scope, so their own coordinator, or their old fence, still gave them leases.

**Fix.** Once the records of the later nodes and the incarnation are quiet ([bug 2300](2300-accepted-clone-fenced-its-original.md)), and most voters are rolled back, an accepted node writes an *abandonment* to the fence of its disk's scope, and waits for the leases to end.
It excludes every topology that has a lower version and a later node id. Such a cluster gets no lease and cannot leave the scope. A whole cluster used to skip the fence, and now reads it before its
coordinator's first lease and after a freeze. A coordinator that runs meanwhile renews its record, which prolongs the accepted node's wait.

**Tests.** membership `TestLaterNodeThatMissedAnAcceptanceDoesNotServe`; identity `TestAcceptedDiskWaitsForALaterNodeThatOnlyReachesTheRepository`.

**Cost.** An acceptance beside later nodes that have not stopped cleanly takes 33 s instead of 6 s, and needs a writable repository. If the repository hangs, the first lease after a start or a freeze of the coordinator waits 5 s.
An original that was stopped while its copy was accepted, and has grown since that copy, must be accepted too before it serves again.

**Limits and alternatives.** Later nodes with the system group's majority that cannot reach the repository still serve, as after `shard recover`: refusing would let every outage of the repository stop a restarted cluster.
A whole cluster of 0.3.0 ignores the fence. Fencing from the first accepted coordinator would have been too late, because shards serve before that. Later nodes in another scope are [bug 2304](2304-later-nodes-in-another-scope-are-not-fenced.md).
