# Each upgrade from 0.2.1 started a series after a rollback of the disks

**Found by** an independent model that tested the operator's tools.

**Symptom.** Once an unfinalized cluster had lost its incarnation, every change of the coordinator from 0.2.1 to 0.3 left the series and its holds.

**Cause.** Release 0.2.1 stores the catalog's header without the count of lost incarnations, so the loss looked new.

**Fix.** The count also has a document of its own.

**Tests.** snapshot `TestLossCountSurvivesAHeaderThatLacksIt`.
