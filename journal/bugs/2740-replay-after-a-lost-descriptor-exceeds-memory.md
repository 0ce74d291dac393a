# 2740: The replay after a lost descriptor exceeds `--memory` (open)

**Found by** an independent model that tested the dumps of damaged replicas. It became reachable with the fix of [bug 2600](2600-replica-without-a-descriptor-blocked-its-recovery.md); before, the recovery never ended.

**Symptom.** With one flipped footer bit after 2.5 million small `SET`s and `--memory 512MiB`, `shard recover` took the node to 910 MiB and needed 350 s on a loaded machine.
With the bit in a value, it needed 167 MiB and 20 s.

**Cause.** The applied index is unknown, so `loadHaltedEntries` loads the whole retained log, which can have half of `--memory`. `damagedState` adds a batch and two maps of all written keys,
and each of its reads of a stored key reopens the tables.

**Why it is open.** No fix was attempted, because no small one suffices. Reading the log in pieces leaves the batch, which is the larger part: in the test, 16 MiB of commands take 81 MiB.
A limit on the replay would drop what may be the last copy of acknowledged writes. A fix has to spill the replay's writes to a temporary store on disk, within the space budget of dumps.

**Tests.** recovery `TestKnownIssueReplayOfARetainedLogExceedsTheMemoryBudget` measures the heap of the replay. It does not cover the loaded log or the duration.
