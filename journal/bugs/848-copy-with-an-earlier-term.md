# Bug 627 remained if the original elected leaders after its copy

**Found by** an independent model that tested compatibility, by reading.

**Symptom.** A copy loaded a lost shard from a later cut of its original. Its accounts totalled 91,092 instead of 90,000, and the report had no `unlisted_until`.

**Cause.** Only a later term at a position of the cut counted as a different history.

**Fix.** Any other committed term counts. The transactions stay partial, as in bug 402.

**Test.** `TestSearchFindsAHealthyShardThatHasReplacedAnEntryOfTheCut`.
