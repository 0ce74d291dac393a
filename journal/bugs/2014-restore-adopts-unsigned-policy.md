# A restore adopted an unsigned policy

**Found by** an independent model that tested the repository.

**Symptom.** After one unsigned statement, a new cluster that restored a signed snapshot with `--public-key` turned its snapshots and recovery points off, and printed nothing.

**Cause.** The command checked the manifest with those keys, and the coordinator read the policy with none.

**Fix.** The request carries the keys, and the policy needs a signature by one of them or of the cluster's own. Otherwise the cluster keeps the defaults, and the command warns. Only `--allow-unsigned` waives that.
A request that has a checked hash and no keys, as from an earlier release, adopts only what the cluster's own keys verify. `--public-key` now also works without `--repository`.

**Test.** `TestNewClusterAdoptsOnlyAPolicyThatTheGivenKeyHasSigned`.
