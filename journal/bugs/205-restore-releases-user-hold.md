# A restore released a user's hold

**Found by** an independent model that tested the operator's tools.

**Symptom.** A hold with the reason "restore 1" was gone after the first restore, and retention deleted the snapshot.

**Cause.** The holds of restores and of `shard recover` shared their reasons with those of users.

**Fix.** From cluster version 3, their reasons end in " (internal)", which users cannot give.

**Limit.** A restore that runs across `upgrade finalize` leaves its hold for the operator to release.

**Test.** `TestRestoreKeepsAUsersHoldWithItsOwnReason`.
