# A copied fence stays if the running restore ends before its own (open)

**Found by** an independent model that tested the fix of bug 847.

**Symptom.** The voters' disks were copied in `STAGING` or in a dry run, and another disk behind a fence. After the start, the restore was cancelled, and that node's shards kept answering `LOADING`. `restore --replace` ends it.

**Cause.** A start from copies ends no fence while a restore runs, and a restore that has not fenced ends none either.

**Status.** No fix was built, for lack of time. The fence cannot end at the start, because the running restore could then not fence with its id. Ending all fences after every failed restore and dry run is untried.

**Test.** `TestKnownIssueCancelledStagingKeepsTheFenceOfALaterCopy`.
