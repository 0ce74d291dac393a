# 2313: Rolled-back nodes quarantined the last replicas of a shard

**Found by** an independent model that tested restores. Release 0.3.0 has it.

**Symptom.** If all replicas of a shard were rolled back while other nodes ran, their nodes moved their state to `quarantine/` instead of waiting. The shard answered `CLUSTERDOWN`, and `node accept-disk` came too late. No file was erased.

**Cause.** `handleResponse` ended the start at the objection of any intact witness, also one without that shard.

**Fix.** Such an objection marks the disk as behind. The node quarantines it once each of its groups has another replica on an intact disk, and otherwise waits. A node at a new address still exits at once.

An accepted disk now also joins groups whose leaders have run on, which needed two rules in Raft. A heartbeat that commits beyond the log starts a new term, because the leader still counts the lost entries; Raft would panic.
And the replica votes for no candidate that lacks an entry which a witness has committed, because its own lost acknowledgement may have committed it.

**Tests.** membership `TestRolledBackLastReplicasWaitForAnAcceptance`; identity `TestExposedDiskWaitsWhileItMayHaveTheLastReplicaOfAShard`;
multiraft `TestAcceptedFollowerCatchesUpWithALeaderThatCountsItsLostEntries`, `TestAcceptedFollowerElectsNoReplicaThatLacksItsRequiredEntry`.

**Cost.** An outdated node is not rebuilt while all other replicas of one of its shards are down. After an acceptance, each group that it shares with a running leader has one election.

**Limits.** A node that was admitted, and only then hears from a peer that has seen a later state, still quarantines its disk at once.
