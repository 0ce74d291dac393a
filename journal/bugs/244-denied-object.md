# One S3 object with status 403 or 500 stopped all snapshots

**Found by** an independent model that tested the fixes of the backup. Every snapshot and scrub failed, and new points were unreadable but shown as
intact.

**Cause.** Only EIO counted as an unreadable object.

**Fix.** A refusal and status 500 count too, under the same condition: they repeat while the cluster's own object can be read. Status 503 is
throttling, and does not. The second read has only four tries, and the check of a new snapshot leaves the confirmation to the scrub, so that it ends
within its 8 s.

**Cost.** A policy that denies only the reads of data makes the snapshots FAILED until it is corrected.

**Tests.** repository `TestOneUnreadableObjectIsDamageAndAnUnreadableRepositoryIsNot`.
