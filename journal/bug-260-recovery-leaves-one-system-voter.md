# A recovery left one system voter on two nodes

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** After three of five nodes were lost, the second survivor erased its replica of the system group and got no new one. The loss of
the first then ended the cluster.

**Cause.** A cluster of two nodes has one voter.

**Fix.** A re-formed system group has two voters on two nodes.

**Cost.** Until a third node joins, the stop of either leaves no coordinator, as it already stops their shards.

**Limit.** The second survivor still erases its replica before it receives the new one.

**Test.** `TestReformedSystemGroupHasAVoterOnBothSurvivors`.
