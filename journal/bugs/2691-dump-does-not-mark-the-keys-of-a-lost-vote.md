# 2691: A dump did not mark the keys of a lost vote

**Found by** the author of the fix of [bug 2531](2531-dump-of-a-damaged-replica-omits-intact-keys.md), by reading.

**Symptom.** A damaged block held the vote of a pending transaction, which may have been acknowledged. The dump had the earlier values of its keys without `is_uncertain`.

**Cause.** A value was marked only if a damaged block spanned its own key. A vote is stored at the start of the shard, and only the vote names its keys.

**Fix.** If an unreadable block may hold a vote or a waiter, every line is marked. Damage that loses no data block, such as a bad footer, does not count.
The lines of pending transactions never had the mark. They now get it in that case, and after any damaged read of the replay or of an incremented key.

**Cost.** Damage in the first block that a table has of a shard marks the whole dump, also if no transaction was pending.

**Tests.** membership `TestDumpMarksTheKeyOfAnUnreadablePendingVote`; storage `TestOnlyADamagedDataBlockIsAGap`.
