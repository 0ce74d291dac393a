# A passing read error at a start quarantined intact nodes

**Found by** an independent model that tested the fix of [bug 85](085-unreadable-block-crash-loop.md), which caused it. Two of three nodes got `EIO` from their logs during one start.
Both quarantined their state, and none of 200 acknowledged keys was readable. Release 0.2.0 exits and starts again.

**Cause.** The fix took two failed reads as proof of permanent damage. No number of attempts is.

**Fix.**
- A read error leads to a quarantine only once the leader of each of the node's groups has confirmed a current majority without it. Otherwise the node exits after 10 s, and keeps its state.
- An engine that can read none of its groups follows that rule too. So does a node that cannot read its identity or its topology. It takes its token from the owner files of its log and engine, and a topology from a seed or an inviter.
- The same mistake left a replica halted after its block was readable again, if no peer could repair it. The node now tests that block, and stops once it reads, so that its next start resumes the replica.
  The same tester showed that case with 3 s of errors on all three nodes.
- A halted replica drops unapplied entries only while another one leads. Later commands alone do not prove that any replica has applied them.

**Tests.** `TestUnreadableStateFileIsRebuiltOnlyIfRedundant`, `TestHaltedLeaderKeepsEntriesThatNoReplicaHasApplied`, `TestReadErrorCausesNoQuarantineWithoutAConfirmedMajority`, `TestCompactionReportsAnUnreadableBlock`.
