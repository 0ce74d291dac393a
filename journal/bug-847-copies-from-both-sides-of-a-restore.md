# Copies from different phases of a restore leave shards unavailable (open)

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** With one replica for each shard, the system group's disks and another disk were copied in different phases of a restore. In six of seven combinations, some or all shards still refused reads 45 s after the start.
None gave a wrong answer.

**Cause.** A later copy has the fence or the topology of a restore that the system group lacks. An earlier copy lacks the shards that the restore counts as staged.

**Status.** No fix was tried. Ending the restore, as after a recovery of the system group, would lift a fence, but cannot supply a generation that some copies lack. Restore a snapshot into a new cluster instead.

**Test.** `TestKnownIssueCopyKeepsTheFenceOfALaterRestore`.
