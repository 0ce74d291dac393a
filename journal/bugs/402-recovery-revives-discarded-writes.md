# A second recovery brought back half of what `--ignore-repository` had discarded

**Found by** the model that fixed bug 53, from a lead of an earlier tester.

**Symptom.** Two shards were re-formed with `--ignore-repository` from survivors older than the newest cut, and so lost a transaction as a whole.
Before the next cut, one of them lost all replicas and was loaded from that cut. It had its part again, and the report listed nothing.

**Cause.** A cut has no evidence, and the other shard had none of a transaction that it had lost. Nothing recorded that the cut was ahead of the cluster.

**Fix (partial).** The topology records each shard that is re-formed without the repository, with its commit index. A plan that loads such a
shard from an earlier cut with more entries has `unlisted_until`, which the operator sees before confirming, and later cuts are marked. The
transaction stays partial, because its write set exists nowhere. A restore of that cut gives a consistent state.

The same holds in the other direction, which was found by reading: a shard falls back to before a cut from which the same or the last recovery loaded another one.

The redo has nothing to work with: the shard that has lost its part has no evidence, and a key in a cut does not name the transaction that wrote it. Loading the other shard
from the cut too would roll back a healthy shard. An older cut may not exist, and would lose acknowledged writes that the newest one has.

Both were tried on the in-process cluster of the tests, and apply to bug 627 as well. Each makes the transaction atomic, and silently loses another acknowledged write:

| Attempt | The transaction | Lost write |
|---|---|---|
| Load the older cut | Absent | One from between the cuts, which the first recovery had kept |
| Load both shards from the newest cut | Whole | One of the healthy shard, from after the first recovery |

**Test.** `TestFallbackToBeforeALoadedCutGivesATimeRange`, `TestCutWithWritesThatAnEarlierRecoveryDiscardedIsDetected`.
`TestKnownIssueCutRevivesHalfOfADiscardedTransaction` shows what stays open. The case ran once on ten real nodes without the fix, and once with it.
