# 95: a rolling restart ended transfers as UNKNOWN

Found by an independent model that checked recorded histories. With two hot accounts, a transfer got `UNKNOWN` after 1.5 s, within 6 to 51 orderly restarts.

**Cause.** The home's leadership moved while an attempt awaited a vote. The successor decided the attempt and released its votes. No participant could then
tell the former leader the outcome.

**Fix.** The former leader is now a follower, so it reads the outcome from its own replica, once that has applied an entry of a later term.

With only that, the scenario gave `UNKNOWN` within 0.1 s, by a second path: a false guard whose record the former leader could not propose.
If every such proposal was refused, no log has the failure, and the client is redirected.

**Result.** No `UNKNOWN` in seven runs with 225 restarts. An eighth shared its cores with a test suite, and 4 transfers got `UNKNOWN`, at least three of one pipeline after 0.17 s.
That fits a node that was silent for 160 ms, but the cause is unconfirmed: six of the seven had a build that logs it, three of them beside busy loops.

**Unchanged.** A write that waits over 100 ms for a hand-over on slow disks gets `TRYAGAIN`, which clients must retry.

**Tests.** `TestFormerLeaderOfTheHomeRepliesWithTheOutcomeThatItsSuccessorRecorded`, `TestFailureThatAFormerLeaderCouldNotLogIsRefused`.
