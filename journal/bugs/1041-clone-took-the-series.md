# A volume clone took the series of its running original

**Symptom.** A clone at the same addresses in another network wrote its data into the original's series, and its `shard recover` fenced the original.

**Cause.** Its disks and flags equal those of the original after a reboot, and the first writer kept the series.

**Fix.** The [incarnation](../incarnation.md). Test: `TestVolumeCloneAtTheSameAddressesLeavesARunningOriginalAlone`.
