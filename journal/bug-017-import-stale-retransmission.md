# Bug 17: abandoned writes of import erase newer ones

**Found by** an independent model that tested clients.

**Symptom.** Seconds after `import` exited with 0, 123 of 8,192 keys reverted to an earlier record.

**Cause.** The kernel retransmitted the `SET`s of a connection that had timed out, after later batches.

**Fix.** Records are written by `TXN`, with an id for each shard and batch, so a late copy is a duplicate. Sockets close with `SO_LINGER` 0.

**Attempts, cost and limits.** `TXN` has no absolute expiry. A record with one gets a time to live and then `SET IFEQ PXAT`, which is two writes. A
copy of that second write that a proxy delivers late changes no value, but can set the expiry again on a key that still has the imported value. The
ids take space until their retention ends.

**Test.** clients `TestAbandonedImportRequestDoesNotOverwriteLaterWrites`.
