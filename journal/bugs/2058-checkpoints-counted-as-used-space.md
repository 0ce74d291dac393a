# Checkpoints counted as used space

**Found by** an independent model that tested checkpoints. Another found the case of inodes.

**Symptom.** A dead node's shard was never rebuilt on a disk where it fitted beside the live data. With few free inodes, writes were refused while the node kept eight checkpoints.

**Cause.** Only a restore added the checkpoints' bytes to the free space. The planner, `shard move`, reservations of transfers, dumps, the limit of write sets and the space check of uploads did not. Nothing deleted a checkpoint for lack of inodes.

**Fix.** `DiskSpace.CheckpointBytes` counts as available for each of those, and `Engine.FreeCheckpointSpace` deletes checkpoints before the space is used. A node's report subtracts them from its reserve, which needs no new field, so a coordinator of an earlier release plans correctly too.
Checkpoints are deleted below twice the reserve of inodes, and created from three times on. Change logs that backup does not need give way once that reserve is reached.

**Test.** `TestReservationTakesTheSpaceOfCheckpoints`, `TestCheckpointsAreDeletedOnlyForSpaceThatTheyCanProvide`, `TestCheckpointsGiveWayBeforeInodesRunOut`, `TestReportedDiskSpaceOffersTheSpaceOfCheckpoints`.

**Cost.** A rebuild onto a tight disk shortens that node's checkpoint window.
