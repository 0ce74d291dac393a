# 2511: Removed nodes erased a shard's last replicas when they started on volume snapshots

**Found by** reading the code for [bug 2450](2450-copies-around-moves-erase-replicas.md), and then reproduced on real processes.

**Symptom.** Seven nodes had one shard. Its three nodes were removed. Six volumes then returned to snapshots from before the removals, and the node without a replica kept its later one.
At the start, the three removed nodes erased their keys and exited. No disk had the keys any more.

**Cause.** Any node whose topology listed the removal told the caller that its replicas were handed over, even while that node itself waited for a rolled-back majority.
A volume snapshot has no copy marker, so the caller acted like a node that was removed while it was down.

**Fix.** A node that learns of its removal lists its replicas in the file `pending-hand-over`, and stops. It then sends the list to a member (`cluster.check_hand_over`),
which asks the leader of each group for a quorum check, as for an unlisted replica. The node erases its data once every group is confirmed. It keeps the data, and exits with status 0,
if a restore, a recovery or a rollback has replaced one of the groups. Without an answer for some group after a minute, it exits with status 1, and each later start asks again.
A running node follows the same rule, since it may have been frozen or cut off.

The removal revokes the node's certificate, so the call uses a restricted connection: its handshake names the method, and it carries no other.
An earlier release refuses that connection or lacks the method, and the node asks another member. Its leaders confirm through the existing `cluster.check_majority`.

**Designs that were rejected,** from reading; none was built.

- Keep every replica whose move the process has missed. A node that is removed while it is down would then never erase its keys, which the manual promises.
- Report the hand-over only from a node that has registered with a coordinator. That misses a later majority of the system group beside earlier receivers.
- Apply the rule on the answering side alone, in the refusal. The topology no longer has the caller's replicas, so every refusing member would check every shard.
  It also could not tell whether a recovery has replaced the caller's replica.

**Cost.** One call and one quorum check for each replica that the removed node still has. While no member runs this release, a removed node of this release keeps its data.
A removed node of an earlier release still erases on the word of a topology. A revoked certificate can learn which shards have a leader.

**Tests.** membership `TestRemovedNodesKeepTheLastReplicasOnTheirVolumeSnapshots` and `TestRemovedNodeErasesItsDataOnceAnOutageEnds`; identity `TestHandOverNeedsTheConfirmationOfEachGroup`;
reconcile `TestLeaderOfAnotherHistoryConfirmsNoHandOver`; transport `TestRefusedPeerCanCallOnlyARestrictedMethod`.
