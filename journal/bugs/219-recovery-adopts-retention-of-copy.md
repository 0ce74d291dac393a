# A recovered cluster adopted the retention of a drill

**Found by** an independent model that tested the operator's tools.

**Symptom.** Production took over a drill's `--keep-last 1`, and deleted its own snapshots.

**Cause.** The adoption of settings used the wrong guess of 207-recovery-loads-cut-of-copy.md.

**Fix.** Settings come only from the series that the catalog or the operator names.

**Test.** `TestRecoveryLoadsNoCutOfACopyOfTheCluster` covers the selection that both share.
