# A watch stayed after its release was refused

**Found by** an independent model that read the code. A test of the service then showed it.

**Symptom.** The watch kept its memory until its key or the shard's leader changed. Enough of them make `WATCH` fail with `TRYAGAIN`.

**Cause.** The release was proposed once, and an overloaded shard can refuse it.

**Fix.** The leader repeats it every second until it commits.

**Limit.** A `WATCH` that times out and commits later still stays, because the node never learns its number. No fix was tried. `TestKnownIssueWatchThatCommitsAfterItsTimeoutStays` shows it.

**Cost.** One timer for each refused release.

**Test.** kv `TestRefusedUnwatchIsRepeated`.
