# Bug 229: a watched MULTI on two nodes gets null for ever

**Found by** an independent model that tested the fixes of the request path.

**Symptom.** The usual retry loop never ended.

**Cause.** The fix of bug 13 also hid the redirect for a key outside the watched shard.

**Fix.** Such a key is not routed, and `EXEC` answers `CROSSSLOT`.

**Test.** frontend `TestWatchedExecGetsNullInPlaceOfARefusal`.
