# A diverged replica was patched by index

**Found by** an independent model that tested identities.

**Symptom.** After `node accept-disk` and a truncation of the logs, the node with the given-up writes returned, counted as current and led. Up to two thirds of the keys lost acknowledged writes.

**Cause.** A replica asked for the changes after its applied index, and nobody compared the term of that entry. Raft also acknowledges a follower's commit index without comparing it, so a follower with a longer, diverged log let the leader commit alone.

**Fix.** A replica keeps the last index of its 64 latest terms, logs them from cluster version 5 on, and receives them with a state. It asks for changes only if the sender's list has its own last entry, and otherwise for the complete state. A conflict with that list stops it as diverged. An acknowledgement of a committed entry carries its term, which the leader checks. The returning node's record of the accepted disk also made that disk quarantine itself; it is now ignored once all their shared groups have continued in later terms.

**Tests.** multiraft `TestDivergedReplicaStopsAfterTheLeaderHasCompactedItsLog`, `TestReplicaWithoutProofOfItsHistoryReceivesTheCompleteState`, `TestLeaderIgnoresTheCommitIndexOfADivergedFollower`, `TestDivergedPeerDoesNotStopTheNodeThatHasReplacedItsWrites`, `TestNewReplicaKeepsTheTermEndsOfItsSender`.

**Cost.** One more call for each transfer. A sender of an earlier release always sends the complete state, and so may one that has restarted before `upgrade finalize`. That replaces the writes that only the diverged replica had.
