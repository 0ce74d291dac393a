# 3220: `delete` and `hold` ignored the result of a pending reread

**Symptom.** `snapshot create` succeeded, and its reread then found a flipped bit. A following `snapshot delete latest` deleted the previous, intact snapshot.
`snapshot delete OLD` left no intact snapshot if the replacement failed. `snapshot hold NEW` held the FAILED snapshot, and retention deleted its replacement. All exited with 0.
After a move of the repository, the history kept `is_check_pending`. No release had this.

**Cause.** The deletion waited for the check, but did not look at its result, and resolved `latest` afterwards. A hold did not wait. A new series dropped the checks, but not the flags of their attempts.

**Fix.** Both commands fail if the awaited check has met damage, or the replacement is still running. The refusal ends with that request, because a deletion is the remedy for a full repository.
A deletion still proceeds after 10 s if the check has found nothing by then.

**Tests.** `TestDeleteAndHoldFailIfThePendingCheckFindsDamage`, `TestCheckFailureIsRecentWhileItIsAwaitedOrItsReplacementRuns` and `TestNewSeriesEndsThePendingChecks`.
