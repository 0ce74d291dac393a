# A cut-off majority kept taking writes after `pause-writes`

**Found by** an independent model that tested the operator's tools. Two of five nodes were cut off from the coordinator. The command exited with 0, and they acknowledged writes for as long as the partition lasted.

**Cause.** A lease from the repository depended only on the fence, and the command did not wait for nodes that had not confirmed the pause.

**Fix.** If a node has not confirmed, the coordinator writes the pause to the repository, and waits until all earlier leases have ended. A node reads that value with the fence, and applies it
while it is newer than its topology. A fence was rejected, because it would also stop reads. The first version sorted the values by topology version alone, so that of a copy could hide a pause.
Each coordinator also replaces a value that is ahead of its topology, which would pause cut-off nodes after a start from older disks.

Each fork has its own value, so that a clone cannot pause its original. Another independent model showed that a majority which has missed a fork therefore
misses the pause. Those nodes equal the original of a clone, so the command now exits with 1 and names them.

**Cost.** With an absent node, the command takes 12.5 s longer and needs the repository. Each lease from the repository needs one more listing. It needs cluster version 3.

**Test.** membership `TestCutOffMajorityAppliesAPauseOfWrites`, `TestPauseFailsWhileAMajorityHasMissedAMove`, `TestCoordinatorReplacesThePauseOfAnAbandonedHistory`.
