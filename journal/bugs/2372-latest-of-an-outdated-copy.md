# 2372: `latest` selected an older snapshot after a change to an outdated copy of the repository

**Found by** an independent model that tested the fix of bug 2320. Release 0.3.0 has it too.

**Symptom.** Until the first cut in the copy, `restore latest` and `snapshot dump latest` exited with 0 and used the last copied snapshot, although the original had a newer one.

**Cause.** Only a time was checked against the last cut that the next series names.

**Fix.** `latest` gets the same check. A copy that the cluster has never used has no later series, so it resolves as before.

**Second fix.** `latest` was then also refused if the absent cuts were only recovery points. The start of a series now names the cluster's newest snapshot and its generation,
and `latest` passes if both are those of the selected snapshot. The snapshot alone would not do: the copy could lack a restore that has discarded it.

**Cost.** `latest` stays refused if a coordinator of release 0.3.0 has dropped those fields, or the newest snapshot is a safety snapshot. An id still works. For `@now`, see bug 2420.

**Tests.** `TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts`, `TestLatestIsAcceptedIfAnOutdatedCopyLacksOnlyRecoveryPoints`, `TestLineageReachesBackToTheLastSeriesWithACut`.
