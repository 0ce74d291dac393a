# 2230: Replaced data was erased before anything had read its salvage copy

**Found by** an independent model that tested restores.

**Symptom.** After a damaged safety snapshot, the nodes wrote a salvage copy and freed the replaced data at once. If that copy was damaged too, the data was lost.

**Cause.** A successful upload counted as an intact copy. A restore over shards without a majority made the same mistake before its switch.

**Fix.** Both write their copies through one function, which now has the nodes read the manifest, the history, the tables and every piece. After the switch, the nodes keep the data
and write new copies until one is intact. Before it, the third damaged copy fails the restore.

**Cost.** A restore over lost shards refuses clients during that read too. A damaged copy stays in its directory, which the coordinator logs, because its other shards can still be read.

**Tests.** `TestKeptDataOutlastsADamagedSalvageCopy`, `TestRestoreOverALostShardRepeatsADamagedSalvageCopy`.
