# The scrub of many small pieces timed out on a slow repository

**Found by** the model that fixed bug 921.

**Symptom.** With 1,024 small shards on one node and 600 ms of S3 latency, `snapshot scrub` failed after 69 s with "context deadline exceeded",
although every request was answered. Each pass has the same batches, so damage in later ones stayed undetected. At 500 ms it still passed.

**Cause.** The timeout of a batch grew with its bytes, but not with its number of requests.

**Fix.** It grows by 0.5 s for each piece. The same scrub ends after 89 s.

**Cost.** If a node that is up hangs in a read, the coordinator takes over its batch up to 512 s later.

**Test.** snapshot `TestBatchTimeoutCoversTheRequestsOfSmallPieces`, a unit test of the timeout, because the real case takes over a minute.
