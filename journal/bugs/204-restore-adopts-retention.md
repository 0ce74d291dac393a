# A restore gave an established cluster the retention of a drill

**Found by** an independent model that tested the operator's tools.

**Symptom.** Production restored a snapshot of a repair cluster, took over its `--keep-last 1`, and deleted its own four snapshots.

**Cause.** A default policy counted as a new cluster.

**Fix.** A cluster that has a snapshot of data of its own keeps its policy.

**Test.** `TestClusterWithSnapshotsOfItsOwnKeepsItsRetention`.
