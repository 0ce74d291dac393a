# A coordinator chose between two clocks, although it heard more

**Found by** the review of the dating of cuts.

**Symptom.** A restarted coordinator whose clock was 30 s fast dated cuts by it while it heard only one other voter.

**Cause.** It considered only the clocks of the system group's voters.

**Fix.** If most of the nodes that it hears agree, their time decides between the two. Recovery points still expire by the earlier one.

**Tests.** snapshot `TestOtherNodesDecideBetweenTheClocksOfTwoVoters`; multiraft `TestNeighborTimeNeedsAThirdClockIfTwoDiffer`.

**Limits and alternatives.** With only two running nodes, a fast local clock and a slow peer give the same readings: `TestKnownIssueCoordinatorFollowsItsFastClockBesideOneOtherVoter`.
The repository's clock would be a third one only for S3 or NFS, and is untried.
