# WATCH took every replica to 2.4 times --memory

**Found by** an independent model that tested clients. 2.3 million watched keys took 1,217 MiB with `--memory 512MiB`, and a restart did not free
them.

**Cause.** Only the encoded size of one shard's watches was limited, which is a small part of their memory. The watches of a former leader lasted
until the shard's next `WATCH`.

**Fix.** A leader refuses a `WATCH` that takes the watches of its node above 1/16 of `--memory`, unless its shard stays within an equal share of that.
From command version 3, any command drops the watches of an earlier term.

**Cost.** `EXEC` now always returns null after a change of leader.

**Test.** kv `TestWatchesStayWithinTheirMemory`, `TestAnyCommandDropsTheWatchesOfAnEarlierTerm`.
