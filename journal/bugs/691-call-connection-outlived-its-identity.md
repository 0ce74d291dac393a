# Bug 691: a new member kept calling without its node id

**Found by** an independent model that repeated the tests. `TestCutOffMajorityStopsBeforeItsShardIsReplaced` failed once in four runs.

**Symptom.** During an injected partition, a node got an answer from the other side, and `shard recover` refused.

**Cause.** A callee learns the caller's id from the handshake. A node that joined closed only its idle connections, so one that was busy returned to
the pool, and later calls on it came from node 0. A callee refuses such a call if it needs a member, and an injected partition, which goes by id, lets it pass.
The logs of the failed run fit this cause, but do not show the connection.

**Fix.** A node starts a new pool when its identity changes.

**Cost.** None.

**Test.** transport `TestCallAfterSetIdentityUsesNoConnectionThatWasBusy`, which failed 50 of 50 runs without the fix.
