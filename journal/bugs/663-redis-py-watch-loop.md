# The redis-py example failed after one redirect

**Found by** an independent model that tested clients. It drained one node.

**Symptom.** The usual `WATCH` loop on one pipeline raised `WatchError` for ever. `delete` and `exists` raised `MovedError`.

**Cause.** The example refused a replaced connection (bug 13) without resetting the pipeline, so the next `WATCH` still belonged to the old connection.
redis-py sends `delete` and similar methods as a pipeline, and the example's pipelines follow no redirect (bug 21).

**Fix.** The refusal resets the pipeline. Those methods send single commands.

**A wrong guess.** A model that read the fix expected an `AttributeError` if another thread loads a new slot map during a watch. A trial passed: every pool of a process claims to own the connection, so redis-py keeps it.

**Cost.** They need one round trip for each slot of their keys.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.
