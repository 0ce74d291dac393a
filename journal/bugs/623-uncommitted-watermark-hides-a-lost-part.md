# An uncommitted watermark hid a lost part

**Found by** the model that fixed bug 53, by reading, and then by an independent model that tested the operator's tools under load.

**Symptom.** An acknowledged transfer lacked the part of the re-formed shard, and the report did not list it.

**Cause.** A deposed leader had logged the release of a later attempt of the same coordinator, and its successor had then granted an earlier one. The survivor's watermark counted that one as applied.

**Fix.** The plan stores the watermarks that each survivor has without its uncommitted entries. Above those, only evidence shows that a part is applied. The step `RedoRefuse` lets the redo write below the shard's own watermark.

The stored watermarks are not used beyond 200,000 of them, if the uncommitted entries retire evidence, or while cuts are marked for an earlier recovery, whose last step may be among those entries.
Since bug 624, most deposed leaders discard those entries anyway.

**Test.** `TestRedoCompletesAnAttemptBelowAnUncommittedWatermark`.
