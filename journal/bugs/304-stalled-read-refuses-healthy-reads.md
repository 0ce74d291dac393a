# One stalled key refused the reads of healthy keys in its pipeline

**Found by** an independent model that read and tested the earlier fixes. With one shard lost, 70 of 200 such reads got `TRYAGAIN`.

**Cause.** After one unanswered probe, every later read of the batch that needed any probe failed. Since the fix of bug 10, many do.

**Fix.** The batch no longer remembers the failure. Each intent already remembers its own.

**Cost.** A pipeline waits 50 ms for each further stalled intent that no read has met yet. The sum had no bound, which is bug 308.

**Test.** kv `TestStalledIntentFailsNoOtherReadOfItsPipeline`.
