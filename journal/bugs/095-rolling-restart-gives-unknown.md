# 95: a rolling restart ended transfers as UNKNOWN

Found by an independent model that checked recorded histories. With two hot accounts, a transfer got `UNKNOWN` after 1.5 s, within 6 to 51 orderly restarts.

**Cause.** The home's leadership moved while an attempt awaited a vote. The successor decided the attempt and released its votes. No participant could then
tell the former leader the outcome.

**Fix.** The former leader is now a follower, so it reads the outcome from its own replica, once that has applied an entry of a later term.

With only that, the scenario gave `UNKNOWN` within 0.1 s, by a second path: a false guard whose record the former leader could not propose.
If every such proposal was refused, no log has the failure, and the client is redirected.

**Later causes.** Ten clusters on 8 cores, with a build that logged each `UNKNOWN`, showed three more.

- After 1.5 s: a participant's watermark had passed the attempt, so it stored no vote. Only the home's leader can count that answer as a refusal, and without a vote
  nobody told the successor of the attempt. The former leader now sends it an inquiry, a message that 0.2.0 handles too.
- After 0.5 to 1 s: the home's leadership left and returned, and the node replaced its own attempt by a recovery without a client. It now resumes the attempt if that is
  still staged, and otherwise replies from the record.
- After 0.15 to 0.3 s: a participant's node was suspected. In the one case with a timer in each process, that node had not run for 171 ms. **This stays open.** The coordinator
  cannot tell it from a frozen node, for which `UNKNOWN` after about 200 ms is promised. Up to that time it has received the same messages in both cases, and
  `TRYAGAIN` would be false, because the silent node may have logged the last vote. So no rule keeps both promises through such a stall.

**Result.**

| Build | Restarts; drains | `UNKNOWN` by these three causes |
|---|---|---|
| Before | 418; 138 | 3, 3, and 11 in three events |
| After | 370; 193 | 0, 0, and 16 in one event |

**Unchanged.** A write that waits over 100 ms for a hand-over on slow disks gets `TRYAGAIN`, which clients must retry.

**Tests.** `TestFormerLeaderOfTheHomeRepliesWithTheOutcomeThatItsSuccessorRecorded`, `TestFailureThatAFormerLeaderCouldNotLogIsRefused`,
`TestFormerLeaderMakesItsSuccessorDecideAnAttemptWithoutVotes`, `TestReelectedLeaderOfTheHomeRepliesWithTheOutcome`, `TestReelectedLeaderAwaitsTheResultOfASingleShardTransaction`.
Open: `TestKnownIssueBriefStallOfAParticipantGivesUnknown`.
