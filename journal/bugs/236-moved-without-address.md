# `MOVED` had no address

**Found by** an independent model that tested the membership fixes. For up to 1.4 s after all nodes had started at new addresses.

**Cause.** The fix of bug 30 clears an address until its node registers.

**Fix.** A leader without an address counts as unknown, which gives a retryable error.

**Cost.** None.

**Test.** membership `TestMovedClusterKeepsItsFenceAndRedirectsOnlyToAddresses`.
