# `snapshot create` timed out on slow disks

**Found by** `TestSnapshotCompletesWhileAllDisksStaySlow`, which failed now and then with syncs of 1.1 s.

**Cause.** The command abandoned each call after 4 s, and gave up after 20 s without an answer. The first answer needs several commits of the system group,
and the fix of bug 445 added one.

**Fix.** The timeout of a call doubles after each timeout, up to 16 s.

**Cost.** The command can wait 16 s for a coordinator that freezes after earlier calls have timed out.

**Test.** snapshot `TestCreateWaitsForACoordinatorThatIsSlowerThanOneCall`.
