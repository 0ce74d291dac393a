# 3060: A restore of another cluster's cut dropped the ids of a cluster without keys

**Found by** the fix of [bug 2720](2720-ids-of-a-new-cluster-broke-the-restore-after-a-lost-site.md), as its cost. Release 0.3.1 lists it as a known issue.

**Symptom.** A queue had finished all its jobs, so its cluster had transaction ids but no keys. After a restore of another cluster's cut, its feed lacked the ids since its last cut.

**Cause.** That fix skipped the safety snapshot, which had two side effects: it was unencrypted, so an encrypted repository refused it, and it counted as a backup of the cluster's own, which prevents the adoption of the source's policy.

**Fix.** The snapshot is taken, and both side effects are removed. A cluster without keys adopts the source's recipients first, as it already did before it uploads bases. A safety snapshot
does not count as a backup if the restore replaces no key. That rule exists so that a foreign retention policy cannot delete the cluster's snapshots, and retention never deletes a safety snapshot.

**Cost.** If the restore then fails, the cluster keeps those recipients.

**Tests.** audit `TestRestoreFromAnotherClusterSavesTheIDsOfAClusterWithoutKeys`, `TestNewClusterWithIDsRestoresInAnEncryptedRepository` and `TestNewClusterWithIDsTakesOverTheRetentionOfItsSource`.
