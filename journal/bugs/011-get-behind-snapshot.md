# GET was behind a COMPLETE snapshot

**Found by** the black-box check, which was then loosened, and again by an independent model that tested the documented limits. With a slow link,
`GET` returned the old value for 1.3 s after a snapshot had the new one.

**Cause.** There were two commit points. A cut has a transaction once its staged record and all grants are applied. Reads, and the answers to probes,
had it only once the coordinator knew that.

**Fix.** A read probes an intent that was granted before a barrier. The home answers "undecided" only after it has found the staged record or a vote
unapplied, also for a parallel attempt. The checker counts each cut as a read that ends with the cut again, and searches for one order of writes,
reads and cuts.

**Rejected.** Probing alone, as first suggested, leaves the bug if a third shard's vote is what is delayed (`BUG_PARALLEL_HOME_UNDECIDED`).

**Cost.** A probe takes one more round trip. A read of a locked key gets `TRYAGAIN` if a barrier has held and the transaction's other shards are
unavailable.

**Test.** kv `TestReadProbesAnIntentThatACutMayHave`; txn `TestProbeFindsACommitThatTheCoordinatorDoesNotKnow`; `visibility.pml` with
`BUG_GET_IGNORES_CUT`.
