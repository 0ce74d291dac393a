# A `TXN` with `PEXPIREAT` crashed a node that had not joined

**Found by** an independent model that tested the core. A client with an old slot map reached a node 18 ms after it had started on an empty disk, and the node panicked. No release had it.

**Cause.** The check of the cluster version read the topology before the routing had tested that there is one.

**Fix.** The check gets the topology as the routing does, so such a node answers `CLUSTERDOWN`. The front end's other reads of the topology follow the routing or the join.

**Test.** `TestNodeWithoutATopologyRefusesTransactions`.
