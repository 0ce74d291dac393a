# Bug 17: abandoned writes of import erase newer ones

**Found by** an independent model that tested clients.

**Symptom.** Seconds after `import` exited with 0, 123 of 8,192 keys reverted to an earlier record.

**Cause.** The kernel retransmitted the `SET`s of a connection that had timed out, after later batches.

**Fix.** Records are written by `TXN`, with an id for each shard and batch, so a late copy is a duplicate. Sockets close with `SO_LINGER` 0.

**Attempts, cost and limits.** `TXN` had no absolute expiry, so the first fix stored it with a second write, `SET IFEQ PXAT`. A tester showed that a late
copy of that write deletes a key that was set to the same value again. Cluster version 3 therefore has `PEXPIREAT` in `TXN`, and the second write
remains only before `upgrade finalize`. The ids take space until their retention ends.

**Test.** clients `TestAbandonedImportRequestDoesNotOverwriteLaterWrites`.
