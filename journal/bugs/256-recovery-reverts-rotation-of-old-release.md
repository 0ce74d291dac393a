# A recovery reverted a key rotation that 0.2.0 had made

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** A key was set under this release and replaced under 0.2.0. After a later recovery from a current voter, snapshots used the
retired key.

**Cause.** Release 0.2.0 drops the catalog's change times, so the old event looked newer.

**Fix.** Only events after the catalog's last statement count, and a later cut overrides an event's recipients.

**Test.** `TestRecordedRecipientsReplaceNoLaterOnes`.
