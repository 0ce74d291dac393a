# 2451: After a start from copies during moves, a shard had no leader, and `shard recover` changed nothing

**Found by** an independent model that tested the operator's tools.

**How it showed.** All nodes started from copies, one shard never elected a leader, and so every key was refused. `shard recover` exited with 0:
"Every shard has a majority". It took one move whose receiver was copied last (7 of 19 runs), or two moves between the copies.

**Causes.**

1. The voters waited for the committed entries of the latest copy, which was a learner's, and a learner cannot be elected.
2. `isMajorityLost` assumed that a shard whose nodes all answer is about to elect a leader. The voters of the remaining replica had left the topology.
3. A leader that was elected before the later topology arrived never stepped down, because the nodes of its dropped voters were up. Random moves with one replica showed this.

**Fix.**

1. A voter that lacks a required entry fetches the state of its holder, if that is joining or has left (`requestRequiredEntry`). Committed state is safe to install
   without a leader. A sole voter now also waits for such an entry, unless its log has a later term, as after a recovery.
   Ignoring the learner's entries was rejected: it gives up acknowledged writes, and stops that node as diverged.
2. A shard is lost if no replica can be elected even with the votes of all listed ones (`hasNoCandidate`).
3. A leader takes a live node for a live voter only if the topology lists that replica.

**Tests.** multiraft `TestVotersFetchARequiredEntryFromAHolderThatCannotBeElected` and `TestLeaderStepsDownIfItsOtherVotersAreUnlisted`; reform `TestRecoveryContinuesFromDisksOfBothSidesOfAMove`.

**Cost.** Up to one state transfer for each voter of a shard that was moving, at a start from copies only. If a majority has moved, the operator still has to run `shard recover`.
