# A rollback to 0.2.0 forgot that a failed restore's cuts can be selected

**Found by** an independent model that tested the fixes of the backup. `latest` went back to the older snapshot, and stayed there after the next
upgrade.

**Cause.** A coordinator of 0.2.0 rewrites the catalog's header and the statement without the fields that it does not know.

**Fix.** The list has documents of its own, which 0.2.0 leaves alone, so the next newer coordinator publishes it again. While 0.2.0 coordinates,
selection is that of 0.2.0. The history cannot carry the list: 0.2.0 refuses unknown events, and would change the hash of one with an unknown field.

**Tests.** `TestReinstatedCutsSurviveAHeaderOfThePreviousRelease` in `internal/backup/snapshot`.
