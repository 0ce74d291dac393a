# What healthy means, and where bytes go

## Health

`status` counted a replica whose node was up. A node that had returned without its last gigabyte was healthy after a second, and stopping the next one then
left half of all writes `UNKNOWN` for 50 s. Asking each follower cannot work, because one with a hung log does not know that it lags. Leaders now report
their lagging voters, and each node its disk.

`node drain` counts the other drained nodes as stopped. Counting only nodes that are down would pass the drain of a second zone just before the first is
stopped. The cost is `--force` for those who drain two of three nodes merely to place leaders, as one of our own tests did.

## Dead links

| Option | Why not |
|---|---|
| Relay transactions and Raft through a third node | It puts routing on the hottest path for a rare fault. Not built. |
| Probe all pairs | 160,000 probes a round at 400 nodes. Not built. |
| **Probe peers that failed an exchange, and take the leaderships off one end** (chosen) | |

A link counts as dead only if a third node does reach the peer. Otherwise the first node to notice a frozen peer would lose its own leaderships. Only
reports and registrations are relayed.

The first version detected the link after about 4 s, and transactions still failed for the whole 90 s of the test. The choice of a successor ignored the link, so the
excluded node kept offering some shards to the very peer that it could not reach. The topology now lists the dead links between nodes that share a group.

## Bytes

Weighting each shard by its measured size was the obvious rule, but sizes differ through compaction alone, and each needless move costs 2.5 GB at the target size. A shard's
weight departs from its slot count only when its size differs from the median by a factor of 1.5. In the model, shards of 2 to 3 GiB move nothing, and 30
shards of 8 GiB among 240 of 1 GiB leave nine nodes between 140 and 180 GiB.

Fullness is the node's replicas divided by those plus its free space, not a share of the disk. A shared disk that others have filled to 85% would
otherwise evict a node that stores almost nothing.

Moves were limited to 4 a node, which allowed 8 small replicas a second. They are now limited by bytes.

## Two voters

When the receiver of a move was removed and no other node was free, the planner shrank the shard to two voters, erased the departing node's intact copy, and copied it
back. It now makes the departing replica a target again. That races with the group removing it, and a removed replica never returns, so the topology
remembers the reinstated replica, and the planner drops it if the leader no longer lists it.

## The rebuild delay

30 s is less than a reboot, which then moved a whole disk. It is now 15 minutes, inside the 30 for which changes are retained. At that length a timer
that restarts with each coordinator could never end, so the topology has the wall time of the failure. A wrong clock can only start a rebuild early or restart the delay.

## The simulator

The simulator had its own placement, which set targets from outside and never superseded a move. `cluster.Manager`, `PlanReplicaChanges` and `ListGroupReports` are now
pure, and the simulator commits their results through its system group. It still stands in for probes, registrations and gossip.
