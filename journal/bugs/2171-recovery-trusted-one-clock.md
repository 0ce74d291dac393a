# `shard recover` let one fast clock expire every key of a shard

**Found by** an independent model that tested wrong clocks.

**Symptom.** The survivor of a shard had a clock that was a day ahead. After `shard recover`, all 100 keys with a TTL of an hour were gone.
A script that re-formed the system group on a survivor that was three days ahead also lost the recovery points.

**Cause.** A re-formed group has one voter, whose clock was therefore a quorum. The system group, whose time expires recovery points, uses the same code.

**Fix.** Unless the replication factor is 1, a sole voter takes its time from the `neighborClock`: the majority of the node and the peers that it hears.
That time continues with the monotonic clock when all peers are lost. A node that has heard no peer since its start has no other clock, and uses its own
for keys and cut times. It expires recovery points by the monotonic time since the catalog's last cut.

**Tests.** multiraft `TestWrongClockOfASoleSurvivorDoesNotMoveAGroupsTime`, `TestRestartedSoleVoterTakesItsTimeFromThePeersOfOtherGroups` and
`TestUnreplicatedGroupFollowsTheClockOfItsVoter`; snapshot `TestSoleClockProvesOnlyTheMonotonicTimeSinceTheLastCut`.

**Limit.** A survivor that has restarted alone cannot tell a fast clock from a long outage, so its keys expire by that clock. If it restarts alone
once more after it has taken a cut, so do the recovery points. multiraft `TestFastClockOfASurvivorThatRestartedAloneDoesNotMoveAGroupsTime` is the expected failure.

**Cost.** The only remaining node of a cluster follows no step of its clock until it restarts or another node joins.
