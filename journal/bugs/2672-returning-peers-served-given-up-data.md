# 2672: Peers that missed an acceptance served the given-up data

**Found by** an independent model that tested the core. Release 0.3.0 has it.

**Symptom.** After the copies, the majority of a shard had moved to two nodes that the copies list. They were dead or frozen during `node accept-disk`, and returned while no accepted node answered.
They served a stale read, and acknowledged a write that was then lost (3 of 3 runs).

**Cause.** An accepted disk wrote a fence only if the repository had records of nodes that its topology does not list. So the repository gave the two their leases.

**Fix.** If the silent nodes of the topology are enough for the majority of a shard, an accepted majority of the system group observes the incarnation, writes a fence, and waits for their leases.
It is the ordinary fence of a coordinator, with the accepted node as its author, so there is no new format. An earlier topology gets no lease from the repository, and its coordinator serves only while it reaches the author.
An original that was stopped during the acceptance of its clone includes the author, and so leaves the fenced scope by itself. One that runs is not fenced.

**Rejected.** An abandonment would stop every such original until its own disks are accepted. The records of listed nodes cannot shorten the wait, because accepted nodes renew theirs too.

**Cost.** Such an acceptance takes about 33 s longer. A node that shares no group with the disk and is no system voter is not asked, and counts as silent, so large clusters always pay that.
If a silent node runs as the coordinator, or the repository fails, the disk waits for another acceptance. A stopped original refuses clients after its restart while the author's node is down or removed.

**Not covered.** Fewer silent nodes than a shard's majority are not fenced, so that the loss of one node delays no acceptance. They can serve alone only if `shard recover` has left them a shard with fewer voters after the copies.
identity `TestKnownIssueAcceptanceDoesNotFenceTheSilentSurvivorOfARecovery` shows the missing fence. Five real processes showed its effect: the survivor was frozen before its shard had a second voter,
the other four were accepted and served, and after they stopped, the survivor acknowledged a write. That run takes a minute, so it is no test.
In one run of three nodes, in which the recovery had re-formed the system group, its fence made the accepted nodes refuse clients instead.

**Tests.** membership `TestPeersThatMissedAnAcceptanceDoNotServe`; identity `TestAcceptedDiskFencesASilentMajorityOfAShard`, `TestAcceptedDiskDoesNotWaitForASilentMinority`,
`TestAcceptedPartialCloneDoesNotFenceItsRunningOriginal` and `TestSecondAcceptanceEndsTheWaitForALostRepositoryBesideSilentPeers`.
