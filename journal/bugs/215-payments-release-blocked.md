# Bug 215: one unavailable shard stops all releases

**Found by** an independent model that tested clients.

**Symptom.** No expired hold was released while 2 of 7 nodes were down.

**Cause.** Queues and holds were handled in turn, and each was retried without a limit.

**Fix.** They are handled concurrently, with a timeout for each page.

**Test.** payments `TestUnavailableQueueDoesNotStopTheReleaseOfOthers`.
