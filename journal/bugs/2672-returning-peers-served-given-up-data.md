# 2672: Peers that missed an acceptance served the given-up data

**Found by** an independent model that tested the core. Release 0.3.0 has it.

**Symptom.** After the copies, the majority of a shard had moved to two nodes that the copies list. They were dead or frozen during `node accept-disk`, and returned while no accepted node answered.
They served a stale read, and acknowledged a write that was then lost (3 of 3 runs).

**Cause.** An accepted disk wrote a fence only if the repository had records of nodes that its topology does not list. So the repository gave the two their leases.

**Fix.** If the silent nodes of the topology are enough for the majority of a shard, an accepted majority of the system group observes the incarnation, writes a fence, and waits for their leases.
It is the ordinary fence of a coordinator, with the accepted node as its author, so there is no new format. An earlier topology gets no lease from the repository, and its coordinator serves only while it reaches the author.
An original that was stopped during the acceptance of its clone includes the author, and so leaves the fenced scope by itself. One that runs is not fenced.

One silent node is enough if the repository has a fence, other than an abandonment, from the accepted topology version or a later one. `shard recover` publishes one before it makes a survivor
the only voter of a shard. Without this rule, that survivor acknowledged a write after the other four nodes had been accepted and had stopped.

**Rejected.** An abandonment would stop every such original until its own disks are accepted. The records of listed nodes cannot shorten the wait, because accepted nodes renew theirs too.

**Cost.** Such an acceptance takes about 33 s longer. A node that shares no group with the disk and is no system voter is not asked, and counts as silent, so large clusters always pay that.
A restore of lost shards, a move of the repository and another acceptance leave a fence too, so one silent node has the same costs after them, including those of [2750](2750-fence-of-silent-peers-costs-availability.md).
If a silent node runs as the coordinator, or the repository fails, the disk waits for another acceptance. A stopped original refuses clients after its restart while the author's node is down or removed.

The survivor of a recovery of the system group also needs the fixes of [2841](2841-acceptance-stayed-below-a-recovery-fence.md) and [2842](2842-survivor-ignored-the-fence-of-an-acceptance.md).

**Not covered.** `shard recover --ignore-repository` leaves no fence if the repository fails. Its silent survivor then looks like the loss of one node, which is to delay no acceptance.
identity `TestKnownIssueAcceptanceDoesNotFenceTheSurvivorOfARecoveryWithoutTheRepository` shows the missing fence.

**Tests.** membership `TestPeersThatMissedAnAcceptanceDoNotServe`; identity `TestAcceptedDiskFencesASilentMajorityOfAShard`, `TestAcceptedDiskDoesNotWaitForASilentMinority`,
`TestAcceptanceFencesTheSilentSurvivorOfARecovery`, `TestAcceptanceWaitsForASurvivorOnlyIfANodeIsSilent`,
`TestAcceptedPartialCloneDoesNotFenceItsRunningOriginal` and `TestSecondAcceptanceEndsTheWaitForALostRepositoryBesideSilentPeers`.
