# A scrub listed a cut that was damaged again during its pass

**Symptom.** A second pass had found the new damage, yet the first listed the cut and exited with 0.

**Cause.** A finding left no trace if the cut was already FAILED.

**Fix.** The coordinator notes the time of every finding, and only a pass that started later lists the cut again.

**Test.** `TestScrubDoesNotListASnapshotThatWasDamagedAgainDuringItsPass`, `TestScrubDoesNotListPointsThatWereDamagedAgainDuringItsPass`.
