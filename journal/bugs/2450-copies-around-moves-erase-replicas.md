# 2450: A start from copies that span moves erased a shard's only replicas

**Found by** an independent model that tested the operator's tools.

**How it showed.** The sources and receivers of a shard's moves were copied before the moves, and another node after them. After `node fork` or
`node accept-disk`, no disk had the shard's keys any more, and nothing was saved. With one replica, one move was enough. With the older topology winning,
the receiver erased the only copy instead. Release 0.3.0 does the same.

**Cause.** A node erased each replica that the topology did not list. The topology proves that others had its state once, but not that their disks still have it.

**Fix.** An unlisted replica that has a state is suspended, and erased once a listed node confirms that it leads the group with an intact replica
(`reconcile/unlisted_replicas.go`). The rule needs no copy marker, so it covers volume snapshots, and the system group. `PlanRecovery` can choose a suspended replica.
A recovery skips serial numbers, since a disk that is later than the topology has used some.

Two designs were rejected. If the replicas kept running, the old voters would repeat the move by themselves, but they could also form a second majority beside later copies
of the new ones. And the existing check for quarantined state needs a current majority with free space, which would keep a nearly full cluster from freeing space by moves.

The first attempt asked only the target replicas for that confirmation. The tester's random moves showed a deadlock: a shard moved back to a node while a departing replica led.

**The other erasures.**

- A removed node erased its directory on the word of a later topology. It now keeps a replica whose move it has not seen, if its disk is a copy or the replica was the only voter.
  For the other replicas, see [bug 2511](2511-removed-nodes-erase-the-last-replicas-on-volume-snapshots.md).
- Replicas that a recovery or a restore replaces are already saved (`MustSaveReplica`). Staged groups have no acknowledged write.
- For quarantined state, see [bug 2610](2610-quarantined-last-copy-is-erased-after-a-move.md).

**Tests.** membership `TestRecoveryContinuesFromTheSourceOfAMoveWhoseReceiverWasCopiedBefore` and `TestCopyOfARemovedNodeKeepsItsReplicas`;
multiraft `TestSuspendedReplicasElectNoLeaderUntilTheyAreResumed`; reform `TestRecoveryContinuesFromDisksOfBothSidesOfAMove`.

**Cost.** One call and one quorum check for each move. A node that returns after its shard has moved keeps that replica, and is not ready, while the shard has no leader.
A leader of release 0.3.0 confirms only with a current majority.
