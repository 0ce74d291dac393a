# 2511: Removed nodes erase a shard's last replicas when they start on volume snapshots

**Open.**

**Found by** reading the code for [bug 2450](2450-copies-around-moves-erase-replicas.md), and then reproduced on real processes.

**Symptom.** Seven nodes had one shard. Its three nodes were removed. Six volumes then returned to snapshots from before the removals, and the node without a replica kept its later one.
At the start, the three removed nodes erased their keys and exited. No disk had the keys any more.

**Cause.** Any node whose topology lists the removal tells the caller that its replicas are handed over, even while that node itself waits for a rolled-back majority.
A volume snapshot has no copy marker, so the caller acts like a node that was removed while it was down.

**Designs that were rejected,** from reading; none was built.

- Keep every replica whose move the process has missed. A node that is removed while it is down would then never erase its keys, which the manual promises.
- Report the hand-over only from a node that has registered with a coordinator. That covers the test, but not a later majority of the system group beside earlier receivers.
  A removed node that calls during a full restart would also keep its keys for good, because later starts call nobody.

A fix needs a leader's confirmation for each replica, as an unlisted replica gets. A removed node may call no member, so that takes a new exchange between peers, and a wait in which it neither serves nor exits.

**Test.** membership `TestKnownIssueRemovedNodesEraseTheLastReplicasOnTheirVolumeSnapshots`. Without the later node in `--join`, the removed nodes sometimes never call it, and wait.
