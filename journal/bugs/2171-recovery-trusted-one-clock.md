# `shard recover` let one fast clock expire every key of a shard

**Found by** an independent model that tested wrong clocks.

**Symptom.** The survivor of a shard had a clock that was a day ahead. After `shard recover`, all 100 keys with a TTL of an hour were gone.

**Cause.** A re-formed group has one voter, whose clock was therefore a quorum. The system group, whose time expires recovery points, uses the same code.

**Fix.** Unless the replication factor is 1, a sole voter takes its time from the `neighborClock`: the majority of the node and the peers that it hears.
That time continues with the monotonic clock when all peers are lost. A node that has heard no peer since its start has no other clock, and uses its own.

**Tests.** multiraft `TestWrongClockOfASoleSurvivorDoesNotMoveAGroupsTime`, `TestRestartedSoleVoterTakesItsTimeFromThePeersOfOtherGroups` and
`TestUnreplicatedGroupFollowsTheClockOfItsVoter`.

**Cost.** The only remaining node of a cluster follows no step of its clock until it restarts or another node joins.
