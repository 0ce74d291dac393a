# `snapshot verify --from` passed a snapshot that cannot be restored

**Found by** an independent model that tested the operator's tools.

**Symptom.** With one byte appended to a pack, the period verified, while `verify ID` and `restore` refused the snapshot.

**Cause.** Readers refuse a pack of another size, but the check of a period read only the pieces.

**Fix.** It checks the size of each new piece's pack too, as the scrub does.

**Test.** repository `TestPeriodFailsASnapshotWhosePackHasGrown`.
