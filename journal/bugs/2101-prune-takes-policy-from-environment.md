# 2101: `snapshot prune` took its policy from the environment

**Found by.** an independent model that tested the operator's tools.

**Effect.** With `STILLPOINT_KEEP_LAST` set, a bare `prune` replaced the stored policy and deleted the monthly snapshot.

**Fix.** Only the command line replaces the policy, as for `snapshot retention`.

**Test.** `TestPruneTakesNoPolicyFromTheEnvironment`.
