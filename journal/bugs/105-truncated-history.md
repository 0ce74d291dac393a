# Removing a restore from the history passed `verify --public-key`

**Found by** an independent model that tested backups. It removed the record with all later records and statements, and kept the later snapshots.

**Cause.** A manifest that the history lacked was taken for one of format 1.

**Fix.** A manifest, deletion record or failure record of format 2 that the history lacks, after reading it again, is a problem. So is a history
record beyond the head.

**Tests.** repository `TestRemovedEndOfTheHistoryIsReported`.
