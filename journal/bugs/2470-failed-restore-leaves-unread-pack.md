# 2470: After a failed restore, cuts built on packs that nothing had read

**Found by** an independent model that tested the operator's tools.

**Symptom.** The repository stored an upload behind a restore's fence with a flipped bit, and the restore then failed or was cancelled. Every later recovery point was listed and could not be restored.

**Cause.** The fix of [bug 2233](2233-cuts-built-on-packs-that-were-never-read.md) skipped the read-back of fenced shards, because a restore reads its safety snapshot. Only one that has switched does.

**Fix.** The exemption is gone: every upload ends with its read-back. A read after the rollback was not built. It needs a durable list of unread packs that each coordinator honors, and still lists the safety snapshot before its read.

**Cost.** Clients are also refused while each node reads what it has uploaded behind the fence: one more round of GETs, for the changes since the last cut. A repository that stores packs but cannot return them fails
the safety snapshot, and so the restore, unless that has `--safety-snapshot never`. The longer fence is not measured at scale.

**Test.** `TestCutAfterAFailedRestoreDoesNotBuildOnAPackThatWasStoredCorrupt`.
