# 2332: `shard recover` found nothing to do just after a start

**Found by** a full run of the tests, in `TestRecoveryLoadsTheRestoredShardsThatAnEarlierCopyLacks`.

**Symptom.** The command was planned 0.2 s after the nodes had started from copies, and exited with 0 without a recovery. A shard then had no leader.

**Cause, from the logs and the code.** A shard whose copies all predate a restore counts as lost only once each of its nodes lists an empty replica. The node with the earlier copy
had not yet received the topology, or not yet created that replica.

**Fix.** A node lists its replicas once it has the caller's topology and every replica that this gives it, or after 2 s. Treating a missing replica as lost was rejected, because it could replace a shard that is about to start.

**Cost.** Each plan can take 2 s longer while a node has an older topology and there is no coordinator. A node that needs more than 2 s still makes the command miss the shard, and a second run finds it.

**Test.** `TestInventoryWaitsForTheReplicasOfTheCallersTopology` covers the wait. The race itself showed once, and I did not force it on real processes.
