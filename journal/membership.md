# Membership: init, topology spread and bad disks

## One commit point for init

A crash or a second `init` must not yield two clusters. I considered reserving every server under a lease, and
dropped it: a founder that crashes after committing leaves the others free to form a second cluster once the lease ends.
Instead every `init` is forwarded to the lowest join address and needs all join addresses to answer. The founder's
write of topology version 1 is the commit. The other servers find their token in it and need no coordinator.
The token is synced before it is announced, or a crash right after init would leave the first voters without owners.

A wiped node whose only join address is itself cannot find its cluster, so members invite the servers at the addresses
of absent nodes. At first only the coordinator did; [disk-rollback.md](disk-rollback.md#wiped-nodes) has the gap that this left.

## Leader changes do not go through the system group

The simple design commits leader reports and spreads one versioned log. It fails when it is needed: a zone
outage can take the coordinator and shard leaders together. So leader reports are soft state, merged by Raft term, and
travel on the same gossip as committed deltas. `TestRoutingFollowsAFailoverWithoutTheSystemGroup` kills three of five voters.

- A leader publishes only if the topology names someone else, so the first 16,384 elections send nothing.
- Every entry carries the version of its last change, so a delta from any version needs no history. One move is under 100 bytes.
- Long polls rather than pushes: the server keeps no state per neighbour, a slow node batches by itself, and a
  killed successor is noticed when the connection resets.

## Bad disks become new nodes

Rebuilding in place under the old node id would need every replica id replaced first, while the node holds back. A new
node id reuses the code of `node remove`, and gives the rule for erasing: quarantined state goes when its node leaves
the topology, which needs a majority of each of its groups. The restart is an `exec`, which keeps the process id.

## Bugs and wrong guesses

| Found by | Bug | Fix |
|---|---|---|
| Simulator | A move counted as finished once the leader had the new voters. An election could still need the erased replica. | Wait until a quorum durably knows that the change is committed. |
| Restore tests under load | During a joint configuration the union of voters had 3 live nodes, so `status` reported full replication. The test then killed a node, and the old majority was gone. | A shard is under-replicated while any old or new voter is down. |
| A restore test, once in CI | A shard grew from two voters to three. Its leader applied the change and reported three, `status` showed full replication, and the test killed the leader. The other old voter probably did not know the commit yet, and so still needed the leader; the logs do not show it. | A growing shard is under-replicated until its move is finished. |
| Reading the code | A node inferred "removed by an operator" from having seen its mode `REMOVING`. A drained node is removed 10 ms later, and a delta can skip the mode, so it would have rejoined as a new node. | The topology lists removed ids. |
| 400-node rebalance | `status` showed up to 15 unavailable shards that were serving: the old leader's report arrived before the new one's. | A resigned leader counts for two report intervals. |
| Client tests | `init` returned while some first elections had gone to another replica, and leaders then moved. | `init` also waits for the preferred leaders. |
| A slow test | The rolling-restart test used a client with 30 retries, which could hide failed writes. | It uses go-redis's defaults. |

## Can the tests fail?

Each of these changes made the named test fail.

| Change | Test |
|---|---|
| No hand-over on SIGTERM | `TestRollingRestartFailsNoWrite` |
| The system group's recorded sequence reads as 0 | `TestSystemGroupDetectsAnOutdatedDisk` |
| Shard leaders are not published | `TestRoutingFollowsAFailoverWithoutTheSystemGroup` |
| Quarantine is erased as soon as the node rejoins | None at first: in the outdated-disk test the node cannot rejoin without a majority anyway. Now `TestQuarantineKeepsTheLastCopyOfAShard`. |
