# `shard recover` revived data that a restore had replaced

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** A survivor that had missed a restore served the rolled-back value, and lacked a write of the newest snapshot.

**Cause.** A cut of any other generation counted as no backup.

**Fix.** The plan is refused if the newest cut, or a restore in the history, has a higher generation than the topology. The survivors have
nothing of that generation, so a restore into a new cluster loses nothing more.

**Test.** `TestRecoveryIsRefusedIfItsSurvivorMissedARestore`.
