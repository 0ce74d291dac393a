# `shard recover` refused for good after a missed change of repository

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** The surviving voter had missed the change, and other survivors had not. Every run said that the repository was not mounted.

**Cause.** The outdated catalog was compared with the repository that the topology names.

**Fix.** A re-formed catalog follows the topology's repository, in a new series. The operator names the missed one with `--source-cluster`.

**Test.** `TestRecoveryFollowsAChangeOfRepositoryThatOnlyItsVoterMissed`.
