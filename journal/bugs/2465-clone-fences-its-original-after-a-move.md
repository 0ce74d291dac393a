# 2465: A clone that changed its repository fenced its running original

**Found by** an independent model that tested the fixes of changes of repository.

**Symptom.** An unforked clone moved to its own repository before it had observed its original's, or while it could not read it. It then wrote a fence and a notice there. With one node down, the original answered
`CLUSTERDOWN` (3 of 3 runs), or its repository refused `@now` (2 of 2). 0.3.0 writes the same objects without those effects. A true cluster that moved within 12.5 s of a restart after a crash dropped its notice instead,
so `@now` in the former repository gave old data (3 of 3).

**Cause.** Ownership belonged to a scope, and not to a repository. A claim in the new, empty repository thus authorized writes to the former one.

**Fix.** A process writes to a former repository only if it has held the incarnation there, or has observed that nobody claims it. A move first waits for the observation and the first claim, unless the repository fails.

**Wrong guess.** Waiting for the observation alone left the clone that cannot read the repository. It also failed one of ten runs of the test, in which the move came between the observation and the claim.

**Cost.** A move waits up to 12.5 s after a crash of all nodes, and up to 20 s if the former repository hangs then. A coordinator that takes over just after a move records it 12.5 s later.
At 1 s for each request to S3, such a move took 37 to 44 s, and `@now` in the former repository then still gave the old cut (3 of 3 runs), which is bug 2621.
An original that is silent for that long is still fenced, which is the known issue of a clone beside a stopped cluster.

**Tests.** membership `TestCloneThatLeavesAnUnreadRepositoryWritesThereOnlyOnceItsOriginalHasStopped`; audit `TestTimeIsRefusedAfterAMoveThatFollowsACrash`.
