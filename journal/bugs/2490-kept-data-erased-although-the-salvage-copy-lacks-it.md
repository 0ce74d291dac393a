# 2490: Kept data was erased although the salvage copy lacked its shard

**Found by** an independent model that tested the fixes of restores.

**Symptom.** The safety snapshot was damaged, and each kept replica of a shard had one bad block, or failed its reads for 2 s. The salvage copy lacked the shard, and all
of its kept files were erased. A damaged replica that stayed for lack of space for its dump was erased unsaved by the same release.

**Cause.** The coordinator released a generation after any verified salvage copy, whatever its counts of missing and stale shards were.

**Fix.** `saveKeptGeneration` is the one condition of the release. For each shard that the copy does not have whole, every node first saves the readable keys of its kept replica
to `replaced/`, and must have saved and erased the replaced replica itself. After an `EIO` the node writes what it could read and refuses, because the
block may be intact. A wrong checksum was skipped, which was bug 2530. An `EIO` during the export now selects another replica, as a wrong checksum does. `snapshot delete` of the safety snapshot gives the data up.

The finder's lead was right too: `locateReplicas` decided by the new placement which nodes must answer for a kept generation. All of them must now.

The script now keeps 3,000 of 3,000 keys after the passing `EIO` or with a bad block in each of three replicas, and 3,196 of 3,200 with a bad block in a sole replica.

**Cost.** With a lasting `EIO` or without space for the dump, the files stay and `node remove` waits until the operator acts. Each retry, at most one a minute in the end, reads the replica
again, but writes no further copy. The request has a new field, which only cluster version 5 sends.

**Tests.** `TestEveryNodeMustListItsReplicasOfAKeptGeneration`, `TestReadableKeysOfADamagedKeptReplicaAreSavedBeforeItsRelease`, `TestReleaseWaitsForTheDumpOfAReplicaThatCannotReplayItsLog`,
`TestDeletionOfADamagedSafetySnapshotGivesUpKeptDataThatCannotBeSaved`.

The second one failed once on a loaded machine, because the replica had been flushed and nothing was left to replay. The likely cause is a checkpoint: a node applies
`--checkpoint-window 0` up to 2 s later. The shared set-up now restarts the node after that setting.
