# The feed skipped cuts between series

**Found by** an independent model that tested the feed. It exited with 0 without the cuts of a standby repository, those that an outdated copy of
the repository lacked, whole series after a `repository hold`, and deleted first cuts of a new series.

**Cause.** It took the oldest later series in its repository for the successor, an operator's statement for the cluster's last write, and consecutive
attempt numbers of two series for adjacent cuts. It read `--from-repository` only if the new repository lacked the series altogether.

**Fix.** It follows the [recorded predecessors](2029-feed-guessed-the-next-series.md), and reads each series from the repository with the higher head.
Attempt numbers count only within a series. The first version of the record had no `last_cut`, and a new test showed that a feed without
`--from-repository` then still skipped the cuts that an outdated copy lacks.

**Cost.** A feed without `--follow` in a repository that the cluster has left exits with 1 once it has no cut to list, after observing the incarnation for 12.5 s.

**Tests.** feed `TestFeedNamesTheRepositoryOfAMissingSeries`, `TestFeedFollowsAMoveToAnOutdatedCopy`, `TestFeedFollowsRollbacksAfterAHoldOnTheFirstSeries`
and `TestFeedStopsAtRemovedCutsOfANewSeries`.
