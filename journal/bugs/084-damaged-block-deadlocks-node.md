# One damaged block of a busy shard deadlocked its node

**Found by** an independent model that tested storage. After one flipped bit under 20 MB/s of writes, the node applied nothing for any shard, and kept leading.

**Cause.** A group whose flush read the damaged block was excluded from flushes, but went on applying until its memtable had the node's whole budget.
Every apply worker then waited for memory, and the repair that would free it waited for those workers.

**Fix.** Memtables that cannot be flushed are charged as pinned ones are, for at most half of the budget, so other groups never wait for them.
Once they have a quarter of the budget, their commits fail with `ErrCorrupt`, which halts those replicas until the repair. Halting at once would
also stop a quiet shard whose only replica is damaged.

**Cost.** Until the repair, the memtables can exceed their budget by half.

**Test.** `TestGroupThatCannotBeFlushedLeavesMemoryToOthers`.
