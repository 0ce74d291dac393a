# A start from copied disks waits while another copy has the former address of its moved node

**Found by** a model that started two sets of copied disks of 0.2.0, of which one did not serve. Another model ran 24 combinations of addresses, lists and start orders. Both sets served, and stayed apart, in 20.
In the other 4, one node of the first set had moved, the list of its peers did not name its new address, and that node's twin in the second set had started at the former address before they met.
The whole first set then answered `LOADING`. Disks of this release behave alike. Nothing was lost or quarantined.

**Cause.** It is not that of bug 822: all nodes of a set have one list. `verifyClaim` accepts a node's new address only if no server with its token answers at the listed one, so that a copy cannot displace a running original.
The twin has that token. Copied files then wait for all their peers.

**Open.** Ignoring a twin in a later fork was considered, and rejected before it was built. The unmoved nodes see the same if they are members that have missed a move of production, and the server at the new address is a clone.
They would form a majority with that clone beside production. If that fork has a report of their own ids, they can still be outdated disks at addresses that production's clients know, and would return old values. So they wait.
Stopping the twin ends the wait, and so does a `--join` list with the new address.

**Test.** membership `TestKnownIssueCopiesWaitWhileAnotherCopyHasTheAddressOfTheirMovedNode`.
