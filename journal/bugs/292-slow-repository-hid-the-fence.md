# A slow repository hid the fence

**Found by** an independent model that tested the membership fixes. With 1.1 s for each S3 request, a cut-off system majority never stopped serving.

**Cause.** Each read of the fence was canceled after 1 s, and the coordinator granted leases without its result.

**First attempt.** The read continued for 5 s, and the command waited 7 s longer if its own write of the fence was slow. That left three cases:
a repository that was slow only for the cut-off side, one that needed over 5 s, and a new coordinator on a side that was already fenced, which
granted leases during its first read.

**Fix.** A coordinator grants a lease only after a check that started at most 9 s earlier has ended. A check ends with a result, with an error or
after 5 s. So no lease starts more than 9 s after the fence, and the command waits 20 s whenever the system group has been re-formed. Otherwise the
cut-off side has no coordinator, and 12.5 s are enough at any speed. One read at a time continues for a minute, so that a still slower side stops late
instead of never.

A side whose reads take over 5 s cannot stop in time. It must treat a read that has not ended as an outage at some point, or a hung repository and
one dead node would stop the cluster. That is the limit of bug 32.

**Cost.** 7.5 s for each such command, also for a later restore over lost shards. A new coordinator grants its first lease after 5 s if a node is
down and the repository hangs. An independent model showed that two failovers in a row then ended all leases for 1 s. So while a node is down, every
voter now reads the fence once a second. It also showed that the S3 driver restarted the read after 4 s, which this read no longer permits.

**Tests.** membership `TestRecoveryWaitsForACutOffSideWhoseRepositoryIsSlow`, `TestNewCoordinatorOfAFencedSideGrantsNoLeaseDuringItsFirstRead`,
`TestMajorityStopsAfterAFenceReadThatExceedsItsTimeout`, `TestMajorityReadsTheFenceFromASlowRepository`.
`TestLeasesOutlastTheLossOfTheCoordinatorWhileTheRepositoryHangs` guards availability.
