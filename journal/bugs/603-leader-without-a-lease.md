# A node without a lease took leaderships, and refused their clients

**Found by** an independent model that tested the core. While the repository hung, a restarted coordinator took its shards back before it had a lease, and answered `CLUSTERDOWN` for 0.5 to 1.6 s.
A leader that could get no lease at all kept its shards down, although their other replicas had one. The fix of bug 32 caused it.

**Cause.** Only the client port looked at the lease.

**Fix.** A node without a lease reports itself to its peers like one with a slow disk, so it leads only where no other voter can.

**Cost.** None.

**Test.** membership `TestNodeWithoutALeasePassesItsLeadershipsOn`.
