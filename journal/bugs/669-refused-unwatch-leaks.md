# A watch stayed after its release was refused

**Found by** an independent model that read the code. A test of the service then showed it.

**Symptom.** The watch kept its memory until its key or the shard's leader changed. Enough of them make `WATCH` fail with `TRYAGAIN`.

**Cause.** The release was proposed once, and an overloaded shard can refuse it.

**Fix.** The leader repeats it every second until it commits.
A `WATCH` that timed out and committed later also stayed, because the node never learned its number. The shard now lists the watches that its node proposed,
and releases one that no running `WATCH` can claim any more. The log format is unchanged.

**Cost.** One timer for each refused release, and three short critical sections for each `WATCH`.

**Tests.** kv `TestRefusedUnwatchIsRepeated`, `TestWatchThatCommitsAfterItsTimeoutIsReleased`, `TestWatchIsAbandonedOnlyIfNoRunningCallCanClaimIt`.
