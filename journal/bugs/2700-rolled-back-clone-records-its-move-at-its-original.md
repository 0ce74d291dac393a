# 2700: A rolled-back clone recorded its move in its original's repository

**Found by** an independent model that tested the fix of bug 2621. That fix caused it, and no release has it.

**Symptom.** An unforked clone moved to its own repository while it could not read its original's. It later started on an earlier disk, with that repository mounted, and wrote its notice there (3 of 3 runs).
`@now` then failed beside the running original, and its `shard recover` advised a restore from the clone's repository.

**Cause.** The check for a running original reads the claims of the cluster's current scope. A rollback starts a new scope, in which the former repository has no claim, and the late notice had outlasted that change.

**Fix.** A late notice stores its scope, and is dropped in any other.

**Rejected.** Observing the stored scope. The original can have left that scope too, so its silence would prove less than the check assumes.

**Cost.** A true cluster that changes its scope before a failed former repository returns never records its move there, which is the known issue of an unrecorded move.

**Test.** membership `TestRolledBackCloneWritesNoNoticeToTheRepositoryThatItHasLeft`.
