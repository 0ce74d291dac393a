# A FAILED snapshot was restored by its time

**Found by** an independent model that tested the repository.

**Symptom.** `restore ID` was refused, and `restore @TIME` restored the same snapshot from checkpoints.

**Cause.** A snapshot is also a recovery point, and the search by time reads no failure record.

**Fix.** That of [bug 2015](2015-later-cuts-build-on-damaged-point.md): one check follows every kind of selector.

**Test.** `TestRestoreRefusesAFailedOrDamagedCutUnderEachName`.
