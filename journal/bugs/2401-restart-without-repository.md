# 2401: A restart of all nodes without the repository took 26.5 s instead of 15 s

**Found by** an independent model that tested restarts.

**Symptom.** With an S3 server that hung or refused connections, three nodes served 26.5 and 26.9 s after a kill of all. The manual said 15 s.

**Cause.** Two reads of 5 s each followed the 15 s for which nodes wait for their records. The first round after that timeout read the records once more, although no result was needed.
Then the first lease waited for a read of the fence.

**Fix.** After the timeout, a node whose last read has failed does not read again unless its start depends on it. The restart took 22.1 and 21.8 s.

**What stays open.** The read of the fence. It is the only way in which a coordinator learns that its history was abandoned, and a slow repository can answer it after the records have timed out.
Counting the failed reads of the records as that read would save 5 s in a double failure, at the price of acknowledged writes in a triple one, so it was not tried.

**Tests.** `TestJointStartReadsNoRecordsAfterItsTimeout`, and the expected failure `TestKnownIssueFullRestartWaitsTwiceForAHangingRepository`.
