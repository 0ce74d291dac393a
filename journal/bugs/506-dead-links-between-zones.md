# Dead links between two zones were found slowly

**Found by** an independent model that tested the core. With all links between two of three zones dead, transactions of 30 nodes failed for 29 s.

**Cause.** A node probed two new suspects a round, so the time grew with the size of a zone. Most relays were chosen in the two disconnected zones,
where they fail, and each such failure made the node back off.

**Fix.** Each link that is known to be dead adds 16 suspects to the sample. Relayed probes and calls prefer the node that last relayed a probe.

The last error now came after 11.6 s on 30 nodes and 8.7 s on 48, in one run each on an idle machine. A single dead link took 4.7 s.

**Cost.** A node with a dead link sends more probes during an overload.

**Test.** cluster `TestDeadLinksToAWholeZoneAreSampledInThreeRounds`.
