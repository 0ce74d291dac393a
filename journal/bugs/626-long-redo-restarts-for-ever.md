# A long redo restarted for ever, and two smaller faults of the search

**Found by** the model that fixed bugs 620 to 624, from leads of earlier testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A redo whose search took over 10 minutes would never end. | One timeout covered the whole run, and each run searches again. | It covers each call. | `TestRedoOutlastsTheTimeoutOfOneCall` |
| The report listed a write that the redo had reverted. | The search ignored the revocation on a shard without the write set. | It drops such an attempt. | `TestRevertedWriteOfAWideTransactionIsNotListed` |
| The command failed once with "group is not stored". | Probably a replica moved away between the plan and the search. This was not reproduced. | It plans up to three times. | `TestRecoveryPlansAgainIfAReplicaCannotBeSearched` |
