# `shard recover` on a waiting survivor did not name `node accept-disk`

**Found by** a model that tested `shard recover`.

**Symptom.** The only surviving node had restarted. After 20 s the command failed with "the node is starting; this node waits for nodes [2 3] to confirm that its disk is current".

**Cause.** The advice was in the plan, which a waiting node does not serve. It answers with its readiness error.

**Fix.** That error has the advice, also in `/readyz`. If the repository alone could end the wait, it names that first, as in bug 298.

**Test.** `TestRecoveryOnAWaitingSurvivorNamesAcceptDisk`.
