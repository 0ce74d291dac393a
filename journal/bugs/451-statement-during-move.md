# A statement during a change of repository stopped backups

**Found by** an independent model that read the operator's tools.

**Symptom.** A statement reached the old repository while the command checked the copy. The cluster continued in the copy, and then refused to write to it.

**Cause.** The result of the check was applied to a catalog that had advanced.

**Fix.** The change is committed only if the sequence is as it was checked. Otherwise the head is checked again, and an outdated copy starts a new series.

**Test.** snapshot `TestMoveNoticesAStatementThatIsPublishedDuringItsCheck`.
