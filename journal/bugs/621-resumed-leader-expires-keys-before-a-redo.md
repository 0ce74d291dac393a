# A resumed leader expired keys that its successor had extended

**Found by** an independent model that tested the operator's tools.

**Symptom.** As in bug 620, in 3 of 3 runs whose survivor was a leader that had been frozen.

**Cause.** After its pause the node still took itself for the leader, and logged the deletion of the keys that were due by then. `shard recover` applied that entry before the redo.

**Fix.** After a pause of over 400 ms, a leader proposes nothing until a new quorum check has succeeded. That covers the clients' requests in its sockets too, which now get a retryable error instead of `UNKNOWN`.
If a shard's clock is still over 100 ms past the start of a redone attempt, the report names each key that the attempt reads and that is missing or has expired since.

**Cost.** The first write after such a pause takes one more round trip.

**Tests.** `TestResumedLeaderLogsNothingWithoutAQuorumCheck`, `TestResumedLeaderWithAQuorumProposesAtOnce`, `TestRedoReportsAKeyThatADeposedLeaderHasExpired`.
