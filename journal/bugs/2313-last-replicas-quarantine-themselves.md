# 2313: Rolled-back nodes quarantine the last replicas of a shard (open)

**Found by** an independent model that tested restores. Release 0.3.0 has it.

**Symptom.** If all replicas of a shard are rolled back while other nodes run, their nodes move their state to `quarantine/` instead of waiting. The shard answers `CLUSTERDOWN`, and `node accept-disk` comes too late. No file is erased.

**Cause,** from reading. `handleResponse` ends the start at the objection of any intact witness, also one without that shard, so `findObstacleToRebuild` never runs.

**No fix was tried.** Taking such an objection for `isBehind` would make the node wait. But the running witness would still object after `node accept-disk`, and the same objection is what stops a clone of a running node.

**Test.** `TestKnownIssueRolledBackSoleReplicaIsQuarantined` is an expected failure.
