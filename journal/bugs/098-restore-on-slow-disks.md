# A restore rolled back on slow disks, or without one staging node

**Found by** an independent model that tested the documented limits.

**Symptom.** With syncs of 2 s, every restore failed with "could not be fenced within 10s". A restore also failed when one staging node was
unreachable for 15 s, which is likely during the hours that it takes on 400 nodes.

**Cause.** A shard's command is given up after 1.5 s. Each fence was applied, but its result never arrived, and neither did that of a
repetition. The placement of a restore was fixed at its start.

**Fix.** A leader first reads the fence from its applied state. The timeout starts again while further shards are fenced. The restore of the
script then took 120 s with syncs of 1.6 s, and 139 s and 149 s with 2 s. Longer timeouts alone, for the phase and for each call, failed in three
of three runs.

After the loss of a staging node, the coordinator plans again and stores a new revision of the placement. Only nodes whose shards change restart their
job. The restore still fails if an old shard has lost its majority meanwhile, because the operator has not agreed to a salvage copy.

The first version let the omitted node finish its job after the switch. Its late installation then replaced a live replica with the staged state. A node
now installs no group of a generation that it knows to be live.

**Cost.** A restarted job loses its unfinished shards. With too few nodes, shards start with fewer replicas. It needs cluster version 3.

**Tests.** restore `TestShardsAreFencedAlthoughEachCommandTimesOut`, `TestRestoreContinuesWithoutALostStagingNode`,
`TestStagingOfAnOmittedNodeOverwritesNoLiveReplica`, `TestRestoreFailsCleanlyWhenLostStagingNodesWereAMajority`.
