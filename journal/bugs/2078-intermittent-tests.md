# 2078: Intermittent tests failed CI

**Found by.** CI.

**Causes.** One was bug 2070. The key-history checker of `TestPromisesHoldInCombinations` failed on a round with one cut, which is right after a crash of all servers. [intermittent-tests.md](../intermittent-tests.md) has the other causes and the methods that found them.

**Fix.** The checker needs two cuts. A node that asks whether the cluster holds its incarnation gets its answer as soon as the claim succeeds, and not at its next poll.
