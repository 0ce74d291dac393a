# 2043: An empty `STILLPOINT_KEY_PREFIX` granted all keys

**Found by.** an independent model that tested clients and users.

**Cause.** An empty variable counts as unset, except for the listed protective flags, and this one was missing.

**Fix.** It is listed. A prefix may contain commas and spaces, so only the empty text is refused.

**Test.** `TestEmptyKeyPrefixVariableGrantsNoKeys`.
