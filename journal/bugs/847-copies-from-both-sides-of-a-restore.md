# Copies from different phases of a restore leave shards unavailable

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** With one replica for each shard, the system group's disks and another disk were copied in different phases of a restore. The table has one run of each combination, up to 23 s after the start.

| System group's copies | Other copy: before the restore | Before staging | Fenced | After the switch |
|---|---|---|---|---|
| Before the restore | Serves | Serves | `LOADING` (fixed) | Unavailable |
| Before staging | Serves | Serves | Serves | Unavailable |
| Fenced | Unavailable | Unavailable | Serves | Serves, but the restore fails (bug 954, fixed) |
| After the switch | Unavailable | Unavailable | Unavailable | Serves |

**Cause.** A later copy has the fence or the topology of a restore that the system group lacks. An earlier copy lacks the shards that the restore counts as staged, or is outdated for the new generation.

**Fix.** Unless a restore is running, the coordinator ends all fences when it schedules the redo of copied shards. It skips 10 restore ids for that.
The first version skipped 1,000, which used up the margin of a re-formed system group. It also left the fence in 2 of 60 runs on loaded cores, and in 1 of a tester's 31. The cause is unknown.
The guess was that the later copy's topology took the version of that change (bug 955).
The coordinator now checks that its topology has the change and the redo, and the caller repeats the request otherwise. All 414 runs with that passed, but the checks never fired in the 372 that counted them,
even with delayed commits. More changes in the later copy's topology did not reproduce it either.

**What stays a limit.** Seven combinations end in a generation that some copy cannot serve. Only a new read of the snapshot supplies it. `restore --replace` did that in place in all seven, in three of them after the running restore had ended.
Two other changes were rejected on reading, without being built:

- Rolling back every restore at a start from copies would cure the two combinations in the row "Fenced". But a later copy that starts last has erased its old shards, and the rollback would erase its new ones with their acknowledged writes.
- Returning from a fenced state to `STAGING` would let an earlier, unfenced copy acknowledge writes after the safety snapshot.

**Test.** `TestStartFromCopiesRemovesTheFenceOfALaterRestore`, `TestRemovalOfFencesFailsIfTheTopologyLacksItsNotice`, and `TestLimitCopiesFromBeforeAndAfterARestoreDoNotServe` for the rest.
