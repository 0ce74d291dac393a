# Overload delayed snapshots, and a closed gate admitted any cost

**Found by** an independent model that read the known issues and the expected failures of 0.3.0.

| Fault | State |
|---|---|
| While the gate was closed, heavy transactions had no limit. | Fixed: they are exempt only up to 1.5 times the limit. pace `TestClosedGateExemptsABoundedCostOfHeavyTransactions` |
| A backlog kept the queues of a congested network too long for a barrier. | Fixed in the model for snapshots, whose PREPARE drains the network for up to 600 ms: txn `TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts`. Recovery points still abort: `TestKnownIssueBacklogKeepsQueuesTooLongForABarrier` |
| Resends keep a cluster with little spare network capacity overloaded. | Open: txn `TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded` |
| A stall of over 200 ms gives `UNKNOWN` in a rolling restart. | Open. The node looks failed, and a longer wait would delay every later reply of the connection. |

**Failed attempts at the resends.** In that model the burst leaves up to 4,800 payments. The cluster then commits 24 to 28 a tick of 20 ms, of which 24 are new, so the backlog lasts about 30 s.
Resends were still due in 48 ticks after 34 s. A gentler cut of the target delay gave 52, a faster rise 53, a cap on the rise 52, a higher floor 55, and ignoring a single lost write 45; the test accepts 10.
Without the network limit, nothing commits.

**Cost.** During a drain, a node refuses the transactions of all but light clients.
