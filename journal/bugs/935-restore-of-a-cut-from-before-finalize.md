# The restore of a cut from before `upgrade finalize` ended the mark of partial transactions

**Found by** an independent model that tested the fixes of bugs 932 and 951.

**Symptom.** A recovery on 0.2.0 left half of a transfer, and a snapshot followed. After the upgrade and a restore of that snapshot, later snapshots had the half and no mark, and the report had `is_replaced`.

**Cause.** A cut from before cluster version 3 cannot have the mark, but an unmarked cut counted as whole.

**Fix.** `upgrade finalize` records the period and the generations of the cuts that have followed an unrepaired report, and a restore treats those as marked. Before it, every later cut of the cluster counts so.

**Cost.** With such a report, `upgrade finalize` refuses during a restore. After two restores before the upgrade, cuts can be marked although they are whole.
Existing manifests cannot change, so another cluster restores them without a mark.

**Test.** `TestFinalizeMarksTheCutsOfAnUnrepairedReport`, `TestFindingsOfAReportWithoutEndTimeFollowARestoreBeforeFinalize`.
