# Bug 2042: a plain MULTI is refused after a finished watch, or beside a forgotten one

**Found by** independent models that checked histories and reviewed the design.

**Symptom.** A plain `MULTI` got `UNKNOWN` after another connection had run the same commands with a `WATCH`. Beside a watch that its client never ended, it got `TRYAGAIN` without a bound.

**Cause.** The leader sees the same requests as when a proxy has dropped the reply, or when only the client has noticed a break. In those cases the `MULTI` is a resend that must not run.

**Open.** No safe server can run it: `models/watch` shows a lost update or a double execution for each proof of delivery. The refusal beside a forgotten watch now ends after 20 minutes.
The `UNKNOWN` has become more frequent, because a TCP acknowledgement no longer ends it.

**Test.** kv `TestWatchRefusesUntilTheEndOfItsRetention`; the expected failures `TestKnownIssuePlainMultiGetsUnknownAfterAnIdenticalWatchedOne` and `TestKnownIssueForgottenWatchRefusesPlainMulti` in test/clients.
