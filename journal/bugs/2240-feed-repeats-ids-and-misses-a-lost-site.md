# 2240: The feed repeated ids, and ended with 0 after a lost site

**Found by** an independent model that compared the documents with the promises (bug 2085).

**Symptom.** A payment was listed again when a rollback revived its retired bucket, or a restore brought back a cut that an earlier restore had replaced.
If a new cluster continued in another repository, a plain feed exited with 0, and `--follow` only warned.

**Cause.** Two consecutive cuts cannot tell a revived commit from a new one. The new cluster leaves no trace in the old repository.

**Fix.** After a restore or a rollback, the feed looks each such id up in the retained cuts that led to its position, and omits it if one has the same attempt. A payment that was
sent again has another attempt, and is listed. A feed without `--to` exits with 1 if its cluster claims no incarnation, for 12.5 s or with `--follow` for a minute.
Dating an attempt by its sequence was rejected: it would skip the commits of a disk that no cut has seen.

**What stays.** If every cut that had the id's bucket has expired, the evidence is gone. The feed then lists the id and warns, because omitting it could lose a payment.

**Cost.** The first cut after a restore or a rollback can read the statements of all retained recovery points. A plain feed waits up to 5 s for a claim. Reading the repository of a
stopped cluster needs `--to`, and a follower must be started again after an outage of over a minute.

**Tests.** `TestFeedListsOnlyTheNewIDsOfABucketThatARollbackHasRevived`, `TestFeedListsAnIDAgainAfterARestoreOnlyIfItWasCommittedAgain`, `TestFeedFailsOnceItsClusterHasStopped`.
