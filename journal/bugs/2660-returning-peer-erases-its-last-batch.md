# 2660: A peer that returned after a rollback erased its last acknowledged batch

**Found by** an independent model that tested the core. Release 0.3.0 does the same.

**Symptom.** A node was killed soon after a write. The other nodes started from earlier copies, and were accepted. The node then rejoined without a message, and no disk had the write any more.

**Cause.** A start compared histories only up to the logged commit index, which lags the last acknowledged entry. Raft replaced the rest as an uncommitted tail.

**Fix.** If a witness has lost log frames that the node has seen, the node also asks it for the entries at the ends of its own logs (`identity/replaced_tails.go`).
If the witness has committed another entry there since its rollback, the node dumps that shard, with the tail applied, to `damaged/` before Raft starts. If the dump fails, so does the start.

The node does not exit as diverged, because no disk tells whether the tail was acknowledged, and a late copy of a running cluster has such a tail too.
After a crash or a power loss no witness has lost a frame, and copies that start together have abandoned those frames, so none of them causes a dump.

**Tests.** membership `TestReturningPeerSavesItsLastAcknowledgedWrite`; multiraft `TestOnlyARolledBackPeerReplacesATail`.

**Cost.** One more call to a rolled-back witness in each round of a start, and one dump of each affected shard. No format or message changes.

**Not covered.** The tail is still replaced if it is the node's only lost write, and one of these holds:

- The node did not restart, but was frozen or cut off between the batch and the leader's next message. Raft messages do not say that their sender was rolled back.
  `TestKnownIssueFrozenPeerDiscardsItsLastWriteAfterARollback`
- No rolled-back witness that has committed a replacement answers during the start, and an operator accepts this disk too. Without that, the node waits for
  a peer that saw it stop, and then saves the tail. By reading, the answer of such a peer outside the shard also ends the wait, but runs with a second shard did not show it.
  `TestKnownIssuePeerThatStartsWithoutARolledBackWitnessDiscardsItsLastWrite`
- The node has seen no log frame of the witnesses that their copies lack, so the copies are at most about two seconds older than its disk.
  `TestKnownIssuePeerDiscardsItsLastWriteAfterARollbackToRecentCopies`

Real processes have shown each case. The expected-failure tests are scripted clusters of multiraft, and `TestReturningPeerKeepsItsLastWriteAfterARollback` is their control.

**Failed attempt.** A prototype on the scripted cluster saved the tail whenever a peer had committed a replacement in a term of a restart, without evidence of a rollback. It detected the case of recent copies.
It also fired after an ordinary power loss of two voters, in which only the third had logged an unacknowledged write: both runs give the node the same tail, a replacement in such a term, and no lost frame.
The rule would thus dump whole shards after an outage under load, and a failed dump would stop the start. In the other two cases no witness is asked before Raft replaces the tail,
so only the term of the append is known, which is the same evidence. A fix needs a mark of the acceptance in the log or in Raft's messages, which is a change of format that was not tried.
