# 2464: A dead link from the coordinator defeated a redo

**Found by** an independent model that tested the wait of restarted shards.

**Symptom.** After a start from unaligned volume snapshots, with one dead link from the coordinator, the redo completed 0 of 16 transactions (3 of 3 runs). All shards then refused clients until
the operator acted, also after the link had healed. Without the dead link, it completed all 16 in 2 s.

**Cause.** The checksum round went around the dead link, and the redo that it started did not.

**Fix.** The redo's calls from the coordinator to a node use a relay while the link is known to be dead.

**Still open.** A link that dies in the 3 s before a late redo, or during it, is not known yet, and one call can use the redo's whole 30 s. The shards then refuse clients, and nothing wrong is served.
The first version of the test showed that. `shard recover` also still needs a direct link to every survivor, and otherwise fails with that node's name.

**Test.** membership `TestVolumeSnapshotsAreCompletedAcrossADeadLink`.
