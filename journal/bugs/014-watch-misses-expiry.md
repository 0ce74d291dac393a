# EXEC ran although its watched lease had expired

**Found by** an independent model that tested transactions, in 20 of 20 rounds.

**Cause.** Reads keep a due key alive while it has an intent. `WATCH` took the same key for missing, and so recorded no expiry time.

**Fix.** From command version 3, `WATCH` records the stored expiry time of a key with an intent.

**Cost.** It needs `upgrade finalize`.

**Test.** kv `TestWatchNoticesTheExpiryOfAKeyThatHadAnIntent`, which also checks that version 2 replays as before.
