# The cluster continued in a copy that lacked a history record

**Found by** an independent model that tested the operator's tools.

**Symptom.** A hold was added while the repository was being copied. After the move, `snapshot log` and `repository hold` failed.

**Cause.** The check of a copy covered statements, manifests and packs, but no records.

**Fix.** A copy is refused if its series has more problems than that of the current repository. Otherwise no further synchronization could help.

**Cost.** A move reads every manifest and record of the series.

**Tests.** snapshot `TestMoveToACopyWithoutAHistoryRecordIsRefused`, `TestMoveToACopyWithoutTheNewestHistoryRecordIsRefused`.
