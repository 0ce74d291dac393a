# The feed stayed in a dead series, or entered a clone's

**Found by** independent models that tested the feed and the runbook. After `shard recover` or a lost site, `--follow` waited for ever and a plain
feed exited with 0. After two drills it entered a clone's series. A series that it had once taken for a copy's was never considered again.

**Cause.** Nothing said which series follows which. The feed guessed the order from times, and a series' scope from the names of the registers.

**Fix.** Each series stores `starts/ID` before its first statement: its scope, its predecessors with their scopes, repositories and last cuts, and for
another scope the incarnation at that moment. The feed enters a successor of the same scope, or one since whose start the former scope has had no claim.
Other later series, and clusters that have restored one of its cuts, make it exit with 1 once its own cluster has stopped, or at once if they have
no record. Times now only decide whether to stop or to warn, and where to leave a series for a chosen one without a record.

A field in the first history record was the first design. An older coordinator would have encoded that record again without the field, and broken its hash.
A separate object needs no new cluster version, because older releases ignore it, and drop the catalog's `lineage`, which then counts as unknown.
Entering a successor before it has a cut was also dropped: a cluster that is about to lose its incarnation can start such a series in the old scope.

**Cost.** A consumer needs `--source-cluster` once for each series that 0.3.0 began. The feed reads the head of every series in the repository every 3 s while it waits.
A new cluster in another repository leaves no trace, so the feed can only warn that its own has stopped.

**Tests.** feed `successor_test.go`, catalog `TestLineageReachesBackToTheLastSeriesWithACut`, audit `TestFeedFollowsARollbackAndAsksAfterALostSite`.
