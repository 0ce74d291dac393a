# A recovery lost the repair of an older report, and listed only newer transactions

**Found by** an independent model that tested `shard recover`. Its two sequences with a restore are bug 951.

**Symptom.** A transaction was repaired, a later report listed another one, and a shard then fell back to before the repair. The report had only the second transaction and no time range.
After its repair, unmarked snapshots had half of the first.

**Cause.** A report drops the findings whose repair it keeps. Their later loss gave a time range only if the previous report had no findings at all.

**Fix.** Reports keep the time of the last such repair in `unlisted_repair_time`. A loss from before it gives `earlier_unlisted_until`. Only a cluster of version 3 records repairs.

**Test.** `TestLossOfAnUnlistedRepairGivesATimeRange`.
