# `shard recover` loaded the cut of a drill

**Found by** an independent model that tested the operator's tools.

**Symptom.** A drill had run from older disks while production was down. The recovery replaced current replicas with its cut.

**Cause.** The first fix for outdated survivors took any series that began after the known one had ended for a missed continuation. That
guess was wrong: a copy that starts during the outage looks the same.

**Fix.** A newer cut in a series that the catalog does not name refuses the recovery, until the operator names the series with
`--source-cluster`.

**Test.** `TestRecoveryLoadsNoCutOfACopyOfTheCluster`.
