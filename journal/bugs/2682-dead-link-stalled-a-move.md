# A dead link between a leader and the receiver stalled a move

**Found by** an independent model that tested the operator's tools.

**Symptom.** `node drain` and `node remove` of a system voter waited without a bound while the link between the coordinator and the only possible receiver was dead.

**Cause.** The arriving replica must follow its group's leader. Of the two ends of a dead link only one gives up its leaderships, and that was the receiver.
The same held for each shard that the other end led.

**Fix.** During a move, `ChooseLeader` excludes a node that has a dead link to the arriving replica, but only if another voter that can lead has none.
The system group has no preferred leader, so its role does not return after the move. A new coordinator used to forget the dead links until their ends reported them again,
and could then have handed the role back. It now keeps each link until both ends have reported.

**Cost.** One change of coordinator, which aborts a running snapshot attempt. The move still waits if the receiver reaches no voter that can lead. In that case the role
can still change when a node becomes saturated, because the dead links of such a node are not listed.

**Not covered.** cluster/membership `TestKnownIssueMoveWaitsForAReceiverThatReachesNoVoter` shows that wait. On real processes it outlasted `--rebuild-after` six times over,
the shard served meanwhile, and the move ended once the links returned. A leader whose own replica departs is [bug 2730](2730-dead-link-of-a-departing-leader-stalls-a-move.md).

**Tests.** placement `TestLeaderThatCannotReachTheArrivingReplicaIsReplacedOnlyByOneThatCan`; health `TestNewCoordinatorKeepsADeadLinkUntilBothEndsHaveReported`;
membership `TestDrainOfASystemVoterEndsDespiteADeadLinkBetweenTheCoordinatorAndTheReceiver`.
