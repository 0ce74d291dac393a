# Bug 302: a truncated users file locks out accepted users

**Found by** an independent model that tested the fixes of reads and logins.

**Symptom.** Every user behind the truncation got `NOAUTH`.

**Cause.** The fix of bug 104 took absence for removal.

**Fix.** A file that ends within a known user's line revokes nothing.

**Test.** auth `TestMalformedUsersFileRevokesAccessAndGrantsNone`.
