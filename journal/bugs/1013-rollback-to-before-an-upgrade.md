# Disks of 0.1 were not compared with the records

**Symptom.** A cluster that returned to volume snapshots from before its upgrade served at once, without 195 of 263 acknowledged transfers.

**Cause.** A log of 0.1 has no contacts, and was treated like that of a node which has just joined and has no record.

**Fix.** Only the process that has joined skips the records.

**Test.** A case of `TestDiskIsUsedOnlyIfNoWriteCanBeLost`.
