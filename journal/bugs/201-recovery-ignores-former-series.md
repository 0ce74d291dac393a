# `shard recover` ignored every cut while a new series had none

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a change of repository or a fork, it chose an outdated replica and exited with 0. After a fork, the plan that it showed
had named the snapshot.

**Cause.** Only the current series was read, and no cut counted as no backup. The plan of a node that is not the coordinator used the newest
series instead.

**Fix.** The coordinator refuses unless its own series has the newest cut, which is the one that any plan shows. `--source-cluster` names
the series to use.

**Test.** `TestRecoveryNeedsTheSeriesOfAFormerRepositoryToBeNamed`.
