# 2080: `shard recover` waited for ever on a damaged pack

**Found by** the project's own review.

**Symptom.** If no scrub had found the damage of the chosen cut, a node retried the load without end, and the command printed nothing.

**Cause.** The plan reads only each shard's header. The loading node only logged the damage.

**Fix.** That node reports it to the coordinator, whose scrub marks the cut. While shards load, the command repeats its plan every 5 s. If that has another source or none, it exits with status 1. The operator confirms the new plan, because it loses more.

**Test.** `TestRecoveryEndsIfANodeFindsDamageInItsCut`.

**What stays open.** With round trips of 80 ms, no checksum round succeeds, and recovered shards need `--accept-partial`. A round is a barrier, and a longer hold would break
the bound of 100 ms on the shards that serve. `TestKnownIssueChecksumRoundsFailWithRoundTripsOf80Milliseconds` shows it.
