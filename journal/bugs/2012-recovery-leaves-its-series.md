# 2012: A re-formed system group left its series

**Found by** the project's own review, and reproduced by an independent model that tested node identity.

**Symptom.** If the survivor had missed any statement, the cluster continued in a new series. It could no longer delete, hold or expire its earlier snapshots.

**Cause.** The catalog took the lost coordinator's statements for those of a copy.

**Fix.** The catalog does not fork until the recovery has read the repository. It then replays the series' history into its snapshots, holds and deletions, and continues after the head.
It forgets its unfinished uploads without deleting them, because the lost coordinator may have adopted them.
It still forks if the history is damaged, an operator has retired the series, or another series was written meanwhile.

**Cost.** All shards upload new bases, as they did for the new series. Uploads that were running at the loss can stay in the repository.

**Test.** `TestRecoveryKeepsTheSnapshotsAndHoldsThatItsSurvivorMissed`.
