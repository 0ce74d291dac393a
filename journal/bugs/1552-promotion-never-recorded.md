# A promotion with `--source-stopped` was never recorded

**Symptom.** Found by an independent test. The old site returned with its repository after the new primary had got another standby. Its messages advised `standby detach`, which succeeded, and both sites served.

**Cause.** The promotion tried the fence once, for 2 s. Afterwards only the exchanges could tell the old site, and the new pairing had ended those.

**Fix.** The promoted site stores the fence, and tries to record it every second.

**Test.** `TestPromotionWithoutRepositoryFencesPrimaryWhenThatReturns`.
