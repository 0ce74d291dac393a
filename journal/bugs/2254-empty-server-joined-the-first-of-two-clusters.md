# 2254: An empty server joined the first of two clusters that answered

**Found by** a comparison of the [deleted tests of copies](../replaced-tests.md) with today's.

**Symptom.** A server without `--cluster` had a stale `--join` address, which a drill now used. It could join the drill, and serve that data to production's clients, although its other seeds answered at once.

**Cause.** Release 0.2.1 compared the seeds, among its guesses about copies. The comparison was deleted with those, and its tests were replaced by one that gives `--cluster`.

**Fix.** Before it is added, such a server reads the topology of each seed, and waits while two are in different clusters. It uses the existing message, so it works beside earlier releases.

**Cost.** One topology from each seed, and 1 s if a seed is frozen.

**Test.** membership `TestEmptyServerJoinsNeitherOfTwoClustersThatItsSeedsName`.

**Still open.** If only the stale address answers within 1 s, the server joins that cluster. It looks like a cluster whose other seeds are gone, so only `--cluster` tells them apart: `TestKnownIssueEmptyServerJoinsTheOnlyClusterThatAnswers`.
