# 2202: A cluster that was recovered with old data expired its later snapshots

**Found by** an independent model that tested recovery. The fix of bug 2012 had caused it.

**Symptom.** After `shard recover --ignore-repository` from an outdated survivor, retention deleted the only snapshot with an acknowledged write.

**Cause.** The catalog continued its series without checking that the data continued the newest cut.

**Fix.** It starts a new series if the newest cut has another generation, the history has a later restore, or a shard of this generation was recovered unchecked.
The system group is re-formed before the shards, so the decision waits until they have leaders or a checked plan. Without that wait, a readable repository was adopted too early.

**Cost.** In those cases retention no longer covers the old series, as in 0.3.0.

**Tests.** `TestSeriesIsContinuedOnlyByTheDataOfItsNewestCut`, `TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot`.

## Data shards alone

**Symptom.** If the system group kept its majority and only data shards went back, the series continued, and retention deleted the later snapshot. An independent model showed that in 3 of 3 runs; 0.3.0 does the same.

**Fix.** A shard that goes back to before the end of its chain makes the catalog hold the newest intact snapshot, and keep a later recovery point as a held snapshot. The repository records these holds.

| How a shard goes back | How the catalog learns of it |
|---|---|
| `shard recover`, with or without the repository | The coordinator passes the plan's indexes before it stores the plan. A dropped chain has no index, and counts as later. |
| The same, while a decided cut waits for the repository | The decision is marked, and gets the hold when it is published. An undecided attempt is cancelled. |
| Its replicas are rolled back together, and the system group is not | The next export shows a shorter log, or another term at the chain's end. |
| The system group goes back too | A new series starts, as above. |
| A restore | No hold. The safety snapshot or the salvage copy has the replaced data, unless the operator has given it up. |

At first the plan's `complete_until` said which cuts a shard contains. That is the start of a cut, so the source of an ordinary recovery was held too. The plan now names the cut.
A new series was rejected for these cases: every shard would upload a base, and nothing would ever prune the old series.

**Cost.** Up to two snapshots stay until an operator releases them. A damaged recovery point is not kept.

**Tests.** `TestRecoveryOfDataShardsThatIgnoresTheRepositoryHoldsTheLaterCuts`, `TestRetentionKeepsTheSnapshotThatARecoveredShardLacks`, `TestRetentionKeepsTheSnapshotThatARolledBackShardLacks`,
`TestRetentionKeepsALaterSnapshotThatIsPublishedAfterTheRecovery`.
