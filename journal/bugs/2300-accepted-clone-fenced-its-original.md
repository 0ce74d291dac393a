# An accepted clone stopped its running original for good

**Found by** an independent model that tested the fixes of identity and fencing. A regression of [bug 2223](2223-silent-later-nodes-served-given-up-data.md).

**Symptom.** The original had added a node since the copies. About 21 s after `node accept-disk` on the clone, all its nodes answered `CLUSTERDOWN`, also after a restart. Their logs advised an empty data directory.

**Cause.** The clone watched only the records of the later nodes, for 6 s. In a whole cluster such a node writes one every two minutes, unless it is the coordinator.

**Fix.** The abandonment needs an incarnation that has stayed the same from the acceptance until the write, and for at least 12.5 s. Otherwise the node warns and fences nothing.
The message of a fenced node says to keep its directory.

The review of two leads added two rules. A coordinator of 0.2.1 claims no incarnation, so a disk from before the finalized upgrade fences nothing; it used to fence at once, without waiting for leases.
And the abandonment's version stems from its writer's clock, so a cluster whose coordinator had a slower clock could fence itself. An accepted node now reads that version, and its first topology exceeds it.

**Tests.** identity `TestAcceptedCloneDoesNotFenceItsOriginal`; membership `TestAcceptedDiskServesAfterAnAbandonmentFromAFasterClock`.

**Cost.** An acceptance beside later nodes takes 12.5 s even if they have stopped cleanly, and otherwise 33 s instead of 26 s. Later nodes whose coordinator ran during the acceptance are awaited, but not fenced.
An original that is stopped, or has no coordinator that reaches the repository, looks like an abandoned history and is still fenced.

**Rejected.** Waiting until the incarnation is quiet would let a forgotten clone fence production during its next outage. Recorded stops of the disk's voters prove nothing, because later nodes may have replaced them.
