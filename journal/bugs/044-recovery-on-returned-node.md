# `shard recover` on a returned node split the cluster

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** A node that had missed two joins re-formed all shards, also those that the two new nodes still served.

**Cause.** The plan asked only the nodes of the callee's topology, and none of those was left to update it.

**Fix.** Running members invite the addresses of absent ones about once a second. A node remembers an inviter that its topology lacks, and
then refuses to list its replicas for a plan that is as outdated. The plan is also refused if the newest cut names an unknown node, or shows
that a serving group was re-formed elsewhere.

Pulling the inviter's topology was not used, because a copy of the cluster invites the same addresses.

**Test.** `TestRecoveryIsRefusedOnANodeThatLacksRunningMembers`, `TestRecoveryRefusesSurvivorsThatTheRepositoryShowsToBeOutdated`.
