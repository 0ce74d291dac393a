# 2080: `shard recover` waited for ever on a damaged pack

**Found by** the project's own review.

**Symptom.** If no scrub had found the damage of the chosen cut, a node retried the load without end, and the command printed nothing.

**Cause.** The plan reads only each shard's header. The loading node only logged the damage.

**Fix.** That node reports it to the coordinator, whose scrub marks the cut. While shards load, the command repeats its plan every 5 s. If that has another source or none, it exits with status 1. The operator confirms the new plan, because it loses more.

**Test.** `TestRecoveryEndsIfANodeFindsDamageInItsCut`.

**Slow links.** With round trips of 80 ms, no checksum round succeeded, and recovered shards needed `--accept-partial`. A round is a barrier, and a longer hold would break
the bound of 100 ms on the shards that serve. After a failed round, the coordinator now computes the total without a barrier (`recovery/settled_total.go`): each shard subtracts
the terms of the attempts that started after a first pass, and two equal passes show one instant. Pausing transactions instead would have refused payments on healthy shards.
Classing attempts by their time would have trusted clocks. It costs the 10 s of the failed round and at least three reads of all evidence, and needs cluster version 5.
The tests are `TestRecoveredShardsServeWithRoundTripsOf80Milliseconds` and `TestSettledTotalIsExactUnderLoad`.
