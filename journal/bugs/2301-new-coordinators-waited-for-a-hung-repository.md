# Two short pauses beside a hung repository ended all leases

**Found by** an independent model that tested the fixes of identity and fencing. A regression of [bug 2223](2223-silent-later-nodes-served-given-up-data.md).

**Symptom.** With a repository that never answered, two coordinators were paused for 1 s, 4 s apart. All nodes refused reads for 1 to 2 s.

**Cause.** A voter without a recent check reads the fence before its first lease, which takes 5 s. Voters kept their checks recent only while a node was down. Two such waits exceed the lease.

**Fix.** Every voter keeps its check recent. In a whole cluster that needs no read after the first.

**Test.** membership `TestLeasesOutlastShortPausesOfCoordinatorsWhileTheRepositoryHangs`.

**Cost.** Each voter pings the voters once a second, and reads the fence once at its start.
