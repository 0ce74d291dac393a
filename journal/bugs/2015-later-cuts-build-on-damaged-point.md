# Later cuts built on a point that was known to be damaged

**Found by** an independent model that tested checkpoints.

**Symptom.** A recovery point that the scrub had taken out of the window was restored from checkpoints, and became the parent. Every later point was listed as intact, and was unreadable.

**Cause.** Only the read of its bases had refused such a point, and checkpoints skip that read. The choice of a parent tested only a flag that snapshots have.

**Fix.** `ResolveRestoreSource` refuses a damaged point under every name. The coordinator also asks its catalog, whose verdicts may be unpublished: in planning, before the fence and before the switch.

**Test.** `TestRestoreRefusesAFailedOrDamagedCutUnderEachName`; `TestDamageThatAStagingNodeWorksAroundReachesTheCatalog` for the catalog.

**Cost.** Such a point cannot be restored even while checkpoints have its contents.
