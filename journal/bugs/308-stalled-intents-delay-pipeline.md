# A pipeline waited for each of its stalled intents

**Found by** an independent model that tested the fix of bug 304. A pipeline over 200 stalled intents took 10.6 s.

**Cause.** That fix removed the only bound on the probes of a batch.

**Fix.** After a batch has waited 500 ms for failed probes, its reads that need a probe get `TRYAGAIN`.

**Cost.** That includes healthy keys with a pending transaction, behind ten or more stalled intents.

**Test.** kv `TestManyStalledIntentsDelayAPipelineBriefly`.
