# 2690: A dump dropped the log after an unreadable entry

**Found by** the author of the fix of [bug 2531](2531-dump-of-a-damaged-replica-omits-intact-keys.md), by reading.

**Symptom.** A shard's last replica had halted on a damaged table, and a bit of its log flipped too. `shard recover` dumped none of the acknowledged writes after that entry, did not mark their older values, and erased the replica.

**Cause.** `Host.HaltReplica` loaded the entries up to the first failed read. It loaded none if the log was compacted past the stored state.

**Fix.** It skips an entry with a wrong checksum, and starts at the first retained one. The missing entry could write any key, so every line of that dump has `is_uncertain`.
An I/O error can pass, and the log's files are recycled, so it fails the dump. The node keeps the replica, and tries again.

**Cost.** A lasting I/O error in the log blocks the recovery of that shard on its node.

**Tests.** membership `TestDumpHasTheWritesAfterACorruptLogEntry`; multiraft `TestHaltedLogSkipsACorruptEntryAndFailsAtAReadError`. The compacted log has no test.
