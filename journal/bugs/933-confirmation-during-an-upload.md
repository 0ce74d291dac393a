# A confirmation during an upload removed the mark of an earlier cut

**Found by** an independent model that tested shard recovery.

**Symptom.** A snapshot's barrier passed, the operator repaired a partial transaction and ran `shard recover --confirm-repair`, and then the upload ended. The snapshot had half of the transaction and no mark.

**Cause.** The manifest took the mark from the topology at the end of the export.

**Fix.** A cut is marked if the coordinator saw the mark at any time from the start of its attempt.

**Cost.** A cut whose attempt began just before the confirmation is marked even if it has the repair.

**Test.** catalog `TestCutIsMarkedIfTheRepairIsConfirmedAfterItsBarrier`.
