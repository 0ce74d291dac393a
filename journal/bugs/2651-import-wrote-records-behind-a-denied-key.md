# 2651: `import` wrote records behind a denied key

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A confined user's file had one key outside its prefixes. `import` named another line, reported 0 records, had written later records, and lacked earlier ones.

**Cause.** A batch is one `TXN` for each shard, and only the one with that key failed. The fix of [2046](2046-confined-user-tools-and-truncated-file.md) made this reachable.

**Fix.** One `EXISTS` of a key that no prefix permits shows whether the user is confined. If so, each key of a batch is checked with `EXISTS` first, and the batch ends before the first denied one.

**Cost.** One read for each record of a confined user. Prefixes that shrink between the check and the write, like other refusals of a write, can still leave a part of one batch.

**Test.** security `TestImportWritesExactlyTheRecordsBeforeADeniedKey`.
