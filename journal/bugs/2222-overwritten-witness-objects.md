# Overwritten witness objects could be torn, or go back

**Found by** an independent model that read the S3 driver.

**Symptom.** Shown at the driver and the store, not on a cluster: a read returned a mix of two versions of a record or an incarnation. A damaged incarnation counted as none, so a clone skipped its observation.
A write that had timed out could arrive after its successor, and hide the later progress of a node.

**Cause.** Parallel tries of a read shared a buffer, on the assumption that objects never change. The observation took a zero claim for an empty register. An abandoned request is not cancelled at the server.

**Fix.** No try touches the buffer once one has filled it. Only a register without entries skips the observation. After a `Replace` that has failed or needed several tries, the writer appends an entry, and never overwrites the former one again.

**Tests.** driver `TestParallelTriesOfAReadDoNotMixVersions`, `TestReplaceReportsARetry`; witness `TestDamagedIncarnationOfARunningHolderIsNotQuiet`, `TestAbandonedWriteDoesNotReplaceALaterRecord`.

**Cost.** One more small object for each such request.

**Limits.** A peer's record that is damaged in the store still says nothing about a starting node, because its writer may never return.
