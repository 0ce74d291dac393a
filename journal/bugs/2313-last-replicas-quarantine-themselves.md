# 2313: Rolled-back nodes quarantine the last replicas of a shard (open)

**Found by** an independent model that tested restores. Release 0.3.0 has it.

**Symptom.** If all replicas of a shard are rolled back while other nodes run, their nodes move their state to `quarantine/` instead of waiting. The shard answers `CLUSTERDOWN`, and `node accept-disk` comes too late. No file is erased.

**Cause.** `handleResponse` ends the start at the objection of any intact witness, also one without that shard.

**Test.** membership `TestKnownIssueRolledBackSoleReplicaIsQuarantined`, which is expected to fail.

**Failed attempt.** The node waited until each of its groups had another replica on an intact disk, and could be accepted meanwhile. It then rejoined its other groups under its old replica ids, although their leaders had counted its lost acknowledgements.
That caused [bug 2500](2500-accepted-node-beside-running-leaders.md), which can lose writes of shards that were never rolled back, so it was undone.

**Not tried yet.** An acceptance could keep only the groups without an intact replica, and join the others as a new learner. The start check judges a whole disk, so that needs a replacement of single replicas before the node's admission.
