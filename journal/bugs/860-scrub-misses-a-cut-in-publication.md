# The scrub missed a cut whose publication was unfinished

**Found by** a model that investigated one intermittent failure of `TestRecoverySkipsCutsThatTheScrubFoundDamaged/point` on a loaded machine.
The message of that failure was lost and 145 reruns passed, so its cause is inferred. Injected delays showed both symptoms below, and either can fail that test.

**Symptoms.** `snapshot scrub` printed "checked 1 snapshots, 0 recovery points" and exited 0, although a damaged recovery point was readable in the repository.
It also reported damage before the repository recorded it, which is where `shard recover` and selection by time look for it.

**Cause.** A pass takes its cuts from the catalog, which lists a cut only after its statement is in the repository. If the coordinator fails in between, the
interval lasts until its successor has repeated the publication. At its end, a pass waited only 3 s for the publication of its result.

**Fix.** A full pass waits for pending statements before it starts and before it returns, each time for up to the commit timeout of 20 s.
As before, it does not wait if the repository refuses statements, so that such a repository can still be checked.

**Cost.** With a slow repository or system group, a scrub takes up to 37 s longer.

**Test.** snapshot `TestScrubWaitsForSlowPublications`.
