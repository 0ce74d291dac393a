# A redirect of untracked keys passed a failed transaction

**Found by** an independent model that tested the fix of bug 668.

**Symptom.** Behind an `UNKNOWN` `TXN`, a command queued in `MULTI`, a `PREFIXSCAN` and an `MSET` of over 16,384 keys got `MOVED` for the slot of one of its keys.

**Cause.** These commands are checked by slot, and a `TXN` recorded no slots. A redirected `PREFIXSCAN` was not checked at all.

**Fix.** A failed `TXN` records the slot of each key, and `PREFIXSCAN` is checked.

**Cost.** One more slot computation for each key of a `TXN`.

**Test.** frontend `TestRedirectOfUnknownKeysDoesNotPassAFailedTransaction`.
