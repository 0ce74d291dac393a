# 2464: A dead link from the coordinator defeated a redo

**Found by** an independent model that tested the wait of restarted shards.

**Symptom.** After a start from unaligned volume snapshots, with one dead link from the coordinator, the redo completed 0 of 16 transactions (3 of 3 runs). All shards then refused clients until
the operator acted, also after the link had healed. Without the dead link, it completed all 16 in 2 s.

**Cause.** The checksum round went around the dead link, and the redo that it started did not.

**Fix.** The redo's calls from the coordinator to a node use a relay while the link is known to be dead.

**The rest.** A link that dies during the redo was [bug 2630](2630-passing-fault-used-up-the-late-redo.md), and `shard recover` was [bug 2631](2631-shard-recover-needed-direct-links.md).

**Test.** membership `TestVolumeSnapshotsAreCompletedAcrossADeadLink`.
