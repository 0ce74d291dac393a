# 2311: The snapshot after a failed restore was marked as replaced data

**Found by** an independent model that tested restores. Release 0.3.0 has it.

**Symptom.** After a restore had failed or was cancelled, `snapshot create` gave a snapshot of the kind `safety`. `latest` and `@TIME` selected an older one without an error.

**Cause.** The restore's request for a safety snapshot stayed pending, as when it waited for a merge. One attempt serves all pending requests, and that request decided the kind of the cut.

**Fix.** The catalog fails a safety request once no restore is replacing the data, and cancels an undecided attempt that serves it. It checks before each attempt and before each cut, so the rule also holds across coordinators.

**Cost.** Another request that shared the cancelled attempt needs one more.

**Tests.** `TestSnapshotAfterAFailedRestoreIsNoSafetySnapshot` and `TestRestoreThatFailsDuringAnAttemptLeavesItsOtherRequestsSelectable`.
