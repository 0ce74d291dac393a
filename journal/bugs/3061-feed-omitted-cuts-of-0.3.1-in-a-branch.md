# 3061: The feed omitted cuts that release 0.3.1 took in a branch

**Found by** an independent test of the rollback of an upgrade, on real processes. No release had it.

**Symptom.** A cluster accepted its disks before `upgrade finalize`, returned to 0.3.1, and was upgraded again. `feed` exited with 0 and omitted three cuts. If 0.3.1 had also started a series, it lacked a payment too.

**Cause.** That release stays in the timeline, but names none in its cuts and series. The feed took them for records of the first timeline. It therefore skipped them as superseded, and dropped a whole series that ended with one.

**Fix.** Such a record has the timeline of the start of its series, or of the last later branch before the finalized upgrade whose entry is older than the record. Such a branch waits 20 s for the leases,
which is the margin for the clocks. The feed now also fails whenever it has read a cut of a branch and finds no step into it. Selectors compare timelines only between clusters, and are unchanged.

**Rejected.** Inheriting the timeline of the previous cut needs no clock, but a scan of the whole series. It also fails if 0.3.1 takes the first cut of the branch.

**Limits.** A late cut of the superseded coordinator counts for the branch, and can get a needless `restore` line. If a clock is behind by more than the margin, a record of 0.3.1 in a series whose start names no timeline still counts for the earlier one.

**Tests.** `feed/cut_timeline_test.go`.
