# 2362: Retention stopped after `shard recover` in an unfinalized upgrade from 0.2.1

**Found by** an independent model that tested the fixes of restores.

**Symptom.** No snapshot expired, and `snapshot prune` failed until the coordinator changed.

**Cause.** The adoption of a missed snapshot sets `MayLackPartialFlags` during a term, but the coordinator checked that flag only at the start of the term.

**Fix.** It watches the flag for the whole term.

**Test.** `TestPruneWorksAfterAnUnfinalizedClusterHasAdoptedAMissedSnapshot`.
