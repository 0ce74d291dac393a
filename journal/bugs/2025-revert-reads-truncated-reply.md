# 2025: `revert` took a truncated reply for an empty value

**Found by.** an independent model that tested the feed and `revert`, with a node killed during a reply of 4 MiB.

**Cause.** go-redis returns both "" and an error for a bulk reply that ends early, and the client looked only at the value.

**Fix.** A reply counts only without an error. `--overwrite` also had no guard, so a write between its read and its write was destroyed without a line. It now guards the value that it has recorded, and leaves a key after 20 tries.

**Cost.** `--overwrite` can leave a hot key as a conflict. Pause the writes then.

**Tests.** `TestTruncatedReplyIsReadAgain`, `TestRevertRecordsTheValueThatItOverwrites`.
