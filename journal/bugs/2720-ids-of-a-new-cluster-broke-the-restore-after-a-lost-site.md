# 2720: One transaction in a new cluster broke the restore after a lost site

**Found by** an independent model that tested the fixes of restores and the feed. The fix of [bug 2650](2650-no-safety-snapshot-of-a-cluster-without-keys.md) caused it, and no release has it.

**Symptom.** A new cluster had one `TXN`, whose key was deleted. A restore from an encrypted repository then failed at the safety snapshot. From another repository it completed,
but kept the default schedule and retention without a warning.

**Cause.** The id called for a safety snapshot. That preceded the adoption of the source's recipients, and counted as a backup of the cluster's own, which prevents the adoption of the policy.

**Fix.** Ids alone call for a safety snapshot only if the source is a cut of the same cluster. A restore from another cluster sends no query for ids.

**Cost.** Bug 2650 remains for a cluster without keys that restores another cluster's cut: its feed omits the ids since its last cut. `snapshot create` before the restore saves them.

**Rejected.** Requiring only that the cluster has a cut: a new cluster takes recovery points by default, so it would still lose the policy.

**Tests.** audit `TestNewClusterWithIDsTakesOverTheRetentionOfItsSource`. [Bug 3060](3060-foreign-restore-dropped-the-ids-of-a-cluster-without-keys.md) replaces this fix, and removes its cost.
