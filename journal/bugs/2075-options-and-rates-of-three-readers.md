# Bug 2075: snapshot serve refused a MULTI across slots, diff ignored an option, and revert exceeded a low rate

**Found by** independent models that tested clients and the readers of snapshots.

**Symptom.** redis-py's default pipeline got `CROSSSLOT` from `snapshot serve`, although `MGET` of the same keys worked. `snapshot diff` ignored `--allow-partial` for its second
repository. `revert` wrote faster than a low rate allowed.

**Cause.** For the first, only a single command ignored `CROSSSLOT` on a read-only server. `MULTI`, `EXEC` and `WATCH` had their own checks.

**Fix.** One function finds the slot for all of them. `snapshot diff` passes `--allow-partial` to its second repository, and `revert` keeps a low rate.

**Test.** commands `TestServedSnapshotAnswersAsTheClusterDid`; `TestDiffAllowsAPartialCutInItsSecondRepository`; `TestRevertKeepsALowRate`.
