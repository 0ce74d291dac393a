# Removing a repair record hid a snapshot

**Found by** an independent model that tested backups. `latest` became the previous snapshot, and `verify --public-key` passed.

**Cause.** Only the history's `snapshot` events were compared with the stored records.

**Fix.** Each `damage` and `repair` event of a snapshot that is not deleted needs its record. `latest` and times fail instead of skipping a snapshot
that the history calls repaired.

**Tests.** repository `TestRemovedRepairRecordIsReported`.
