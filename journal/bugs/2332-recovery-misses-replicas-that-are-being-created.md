# 2332: `shard recover` found nothing to do just after a start

**Found by** a full run of the tests, in `TestRecoveryLoadsTheRestoredShardsThatAnEarlierCopyLacks`.

**Symptom.** The command was planned 0.2 s after the nodes had started from copies, and exited with 0 without a recovery. A shard then had no leader.

**Cause.** A shard whose copies all predate a restore counts as lost only once each of its nodes lists an empty replica. The node with the earlier copy
had not yet received the topology, or not yet created that replica, and the plan took the shard for a healthy one.

**Fix.** There is no plan while a shard has no state on any node, and lacks a replica on a running one. The command asks again for 15 s, and then fails and names the node.
A lost system group is still re-formed first, because that node may need a coordinator to get the topology.

**Tests.** reform `TestPlanNeedsEachReplicaOfAShardWithoutAState`, `TestShardIsLostIfAllItsReplicasAwaitAState`.

**Cost.** A node that cannot create such a replica blocks the recovery of all shards until it is stopped.

**Failed attempts.** At first each node delayed its list by up to 2 s, and a slower node still caused the exit with 0. Treating a missing replica as lost could replace a shard that is about to start.
