# 2023: `latest` selected data that a restore had discarded

**Found by.** an independent model that followed the runbook.

**Cause.** Only a time was checked against later restores. The runbook takes a snapshot just before its restore.

**Fix.** `restore latest` is refused if a later restore loaded an older cut or another series, and names `@now`. A restore of a newer recovery point discards nothing of the snapshot, so the rule for times did not fit. Commands that only read give a warning, since the snapshot is a true state of its time.

**Test.** `TestLatestIsNoRestoreSourceAfterARestoreHasDiscardedIt`.
