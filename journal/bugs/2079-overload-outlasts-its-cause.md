# Overload delayed snapshots, and a closed gate admitted any cost

**Found by** an independent model that read the known issues and the expected failures of 0.3.0.

| Fault | State |
|---|---|
| While the gate was closed, heavy transactions had no limit. | Fixed: they are exempt only up to 1.5 times the limit. pace `TestClosedGateExemptsABoundedCostOfHeavyTransactions` |
| A backlog kept the queues of a congested network too long for a barrier. | Fixed in the model for snapshots, whose PREPARE drains the network for up to 600 ms: txn `TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts`. Recovery points still abort: `TestKnownIssueBacklogKeepsQueuesTooLongForABarrier` |
| Resends keep a cluster with little spare network capacity overloaded. | Open: txn `TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded` |
| A stall of over 200 ms gives `UNKNOWN` in a rolling restart. | Open. The node looks failed, and a longer wait would delay every later reply of the connection. |

**Cost.** During a drain, a node refuses the transactions of all but light clients.
