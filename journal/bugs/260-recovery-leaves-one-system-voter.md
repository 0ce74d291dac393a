# A recovery left one system voter on two nodes

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** After three of five nodes were lost, the second survivor erased its replica of the system group and got no new one. The loss of
the first then ended the cluster.

**Cause.** A cluster of two nodes has one voter. A node also has one replica of a group at a time, so it erases the former one before it
receives the new one.

**Fix.** A re-formed system group has two voters on two nodes. That alone left the time until the transfer, so a survivor now saves the applied
state to `current/system-state` before it erases its replica. While it has no other state, it offers that file to the plan of a later recovery. It
deletes the file once it, or two other nodes, have the re-formed group.

**Cost.** Until a third node joins, the stop of either leaves no coordinator, as it already stops their shards. The file has the size of the system
group, and lacks entries that the survivor had logged but not seen committed.

**Tests.** `TestReformedSystemGroupHasAVoterOnBothSurvivors`, `TestSecondSurvivorReformsTheSystemGroupAfterTheFirstIsLost`.
