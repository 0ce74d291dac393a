# `shard recover` ignored the recovery points of a failed restore

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** A shard was re-formed from the last cut before the restore began.

**Cause.** The source was `@now`, which skips cuts that were taken during a restore.

**Fix.** The source is the cut of the series' last statement, whatever its kind. While the system group has never been re-formed, that is
the catalog's statement, so a copy's cuts are never loaded. Otherwise a later series counts if it began after the known one ended.

The last rule proved wrong; see 207-recovery-loads-cut-of-copy.md.

**Test.** `TestRecoveryUsesTheCutsOfAFailedRestore`.
