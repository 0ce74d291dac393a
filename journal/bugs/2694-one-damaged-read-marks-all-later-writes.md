# 2694: One damaged read marked all later writes of a dump

**Found by** an independent model that tested the dumps of damaged replicas. The fix of [bug 2531](2531-dump-of-a-damaged-replica-omits-intact-keys.md) caused it.

**Symptom.** After one logged `APPEND` to a damaged block, each of 1,000 plain `SET`s had two uncertain lines, and 100 deleted keys reappeared with the mark.

**Cause.** From its first damaged read on, the replay marked every key of every command.

**Fix.** An unconditional `SET`, `MSET` or `DEL` that the replay applies clears the mark of its keys. If it waited for a lock on the replica, it still followed the holder's write.

**Still open.** Other writes stay marked, although most are exact. The memory of a replay after a lost descriptor is [bug 2740](2740-replay-after-a-lost-descriptor-exceeds-memory.md).

**Tests.** recovery `TestOnlyAnAppliedUnconditionalWriteIsCertainAfterADivergence`.
