# `latest` and `@TIME` skipped cuts whose data was never replaced

**Found by** an independent model that tested the history of clients' requests. A restore began while an earlier snapshot was uploading, and was
cancelled. Both selectors gave the snapshot before it, for good.

**Cause.** The mark `is_replaced` was read when the export finished, and nothing took it back when a restore failed.

**Fix.** The mark is read when the cut is validated. Manifests cannot change, so when a restore ends in the same generation, the next statement lists
the numbers of its cuts as `reinstated_cuts`. Safety snapshots stay unselected, and retention still spares the failed restore's source.

Letting readers infer this from a later cut of the same generation was rejected: that evidence expires with the recovery points.

**Cost.** Optional fields in statements, which 0.2.0 ignores. Cuts that 0.2.0 marked are still selected only by id.

**Tests.** catalog `TestRestoreThatStartsDuringTheExportDoesNotMarkTheCut`, `TestOnlyAFailedRestoreReinstatesItsCuts`; repository
`TestCutsOfAFailedRestoreAreSelectedAgain`.
