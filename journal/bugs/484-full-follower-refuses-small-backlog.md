# A very full follower refused a backlog that fitted

**Found by** an independent model that tested the fix of bug 315, which caused it. No release had it.

**Symptom.** A node with 40 MiB free of 2 GiB lagged by 14 MB. After a peer was killed, 12 of 40 reads failed for over 20 s.

**Cause.** The follower refused the rest of its backlog and requested states. Those had to leave a quarter of the reserve free, which the disk did not have to begin with.

**Fix.** The states that a quorum needs may together take three quarters of the space that they found, if that allows more. Missed entries get a sixteenth
of the space instead of a quarter, because new log segments took the space that the states needed.

Change logs now take at most a quarter of the remaining space. Their minimum exceeded it, so after a compaction each state was stored twice.

**Failed attempts.** With a limit of half, a backlog of 22 MB was still refused. Not preallocating log segments did not help.

A backlog of 35 MB was still refused, although it fitted (bug 2068).

**Tests.** `TestStatesForAQuorumTakeMostOfLittleFreeSpace`, `TestChangeLogsLeaveMostOfTheLastFreeSpace`.
