# Two short pipelines of large transactions were refused on an idle cluster

**Found by** an independent model that tested the fix of bug 408, which caused it. No release had it.

**Symptom.** Two connections each pipelined 400 transactions of 40 `SET`s. 32 to 70% got `TRYAGAIN`, where all had committed in 0.6 s before.

**Cause.** Their weight filled the limit, and the excess waited for only 90 ms.

**Fix.** A pipelined heavy transaction waits during the first second of a saturation. It has not started, so the wait cannot make it `UNKNOWN`. The same load now has no refusal.

**Cost.** In that second, its refusal takes over 100 ms, and the node reads nothing more from its connection.

**Test.** `TestBurstOfTwoPipelinesOfHeavyTransactionsWaits`.
