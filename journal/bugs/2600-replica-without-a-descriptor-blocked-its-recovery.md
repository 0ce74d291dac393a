# 2600: A replica without a readable descriptor blocked `shard recover` and restores

**Found by** an independent model that checked the promises on the final code.

**Symptom.** If the bad block of a shard's last replica held its descriptor, `shard recover` never ended (3 of 3 runs), and a restore failed in its salvage copy.

**Cause.** Such a replica refuses every view. The dump failed at its pin of the change log and was retried for ever. The salvage copy did not count a failed pin as an unreadable replica.
The dump would also have lacked the unflushed writes, because a compacted log does not continue an applied index of 0.

**Fix.** The reader of bug 2531 needs no descriptor. Without an applied index, the dump replays all entries that the log retains. Some of them may be applied twice, so each key that they write has
`is_uncertain`, and a second line with its stored value if that differs. The salvage copy selects another replica, or lacks the shard.

**Cost.** The operator must decide the keys that the retained log writes.

**Tests.** `TestRecoverySavesAReplicaWhoseDescriptorIsDamaged`, with a compacted log, and `TestRestoreSavesAReplicaWhoseDescriptorIsDamaged`.
