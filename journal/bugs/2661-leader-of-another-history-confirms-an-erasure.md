# 2661: A leader of a rolled-back history confirmed the erasure of lost writes

**Found by** an independent model that tested the core. Release 0.3.0 does the same.

**Symptom.** A node received a shard after the other nodes' disks were copied, and was frozen while those copies were accepted. When it resumed, it erased the shard with all of its later writes.
A node that the accepted cluster had removed meanwhile erased them too, which was found by reading and reproduced on real processes.

**Cause.** The rolled-back group does not list the replica, so no Raft message compared their logs. The confirmations of [bug 2450](2450-copies-around-moves-erase-replicas.md)
and [bug 2511](2511-removed-nodes-erase-the-last-replicas-on-volume-snapshots.md) accepted any leader.

**Fix.** The leader's term ends must contain the replica's last committed entry (`multiraft/leader_history.go`). If they contradict it:

- A node whose replica has served in this process exits as diverged, unless it runs on a copied disk.
- Any other member may be a later copy of a running cluster, which must not exit. It dumps the replica to `damaged/` before it erases it.
- A removed node keeps its data. It sends its entries with `cluster.check_hand_over`, which no release has yet.

A leader cannot compare the entry if it runs release 0.3.0, or has forgotten the term at that index, which takes a compaction, and either 64 later terms or a restart before cluster version 5.
Ordinary moves meet such leaders too, so the replica's serial decides (`system.MayPrecedeStartFromCopies`). A start from copies skips 4,096 serials of each shard. If the serial is at least 2,048 below the
shard's last one, or above it, a member dumps the replica and does not exit, and a removed node keeps its data. The rule needs no stored state, so it holds across restarts.

Quarantined state has no readable entry to compare, and a removed node may not have logged its last commit. Both now stay if the topology version shows a start from copies since their own.

**Tests.** membership `TestResumedPeerKeepsTheLostWritesOfAShardThatItReceivedLater`, `TestCopiedPeerSavesTheLostWritesOfAShardThatItReceivedLater` and
`TestPeerThatIsRemovedAfterARollbackKeepsItsLostWrites`; multiraft `TestComparisonWithTheTermEndsOfALeader` and `TestLeaderThatHasForgottenATermConfirmsNoEntry`;
reconcile `TestUnknownTermConfirmsAnErasureOnlyWithoutAStartFromCopies` and `TestQuarantinedStateOfARecoveredShardMayBeTheLastCopy`.

**Cost.** One more call for each move. A start from copies that span moves can leave dumps. State that was quarantined before or during a start from copies stays until the operator deletes it.
In a cluster that has ever started from copies, a replica from before that start also leaves a dump after an ordinary move if its leader cannot compare the entry, and a removed node then keeps its data.
An independent model that tested this rule found that a recovery of the system group has the same effect, because it skips as many serials: in a rolling upgrade from 0.3.0, a removed node
left 4 or 5 dumps, or kept its directory if it was down (2 of 2 runs each). The topology does not count recoveries, so their serials cannot be subtracted. The rule stays, because the bug erased last copies.
reconcile `TestKnownIssueUnknownTermKeepsAReplicaAfterARecovery` shows it.

**Not covered.** A coordinator of release 0.3.0 skips no serials. Once it has assigned the serial of the absent replica, or has moved a replica that the copies list, nothing distinguishes that replica
from the source of an ordinary move. reconcile `TestKnownIssueUnknownTermConfirmsAnErasureAfterARollbackOfRelease030` shows it. The same holds if no copied disk coordinates first after the rollback.
