# redis-py reported applied writes as `LOADING`

**Found by** an independent model that tested the fixes of the client examples. A restore fenced a shard in the middle of a pipeline and was cancelled. The resend applied 30 increments twice.

**Cause.** redis-py treats `LOADING` as a connection error, which replaces the results of all commands of the pipeline.

**Fix.** The example maps `LOADING` to the error of `CLUSTERDOWN`. That of `TRYAGAIN` was tried first. It reloads no slot map, so the client stayed on a starting node.

**Cost.** The mapping holds for the whole process.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.
