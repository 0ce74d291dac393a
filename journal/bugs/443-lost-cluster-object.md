# The loss of `clusters/ID` stopped backups for good

**Found by** an independent model that tested the operator's tools.

**Symptom.** Every cut and scrub failed, and `snapshot settings --repository` with the current location succeeded without effect.

**Cause.** That object tells a mounted repository from an empty directory. Only the first statement wrote it, and the command looked only at the statements.

**Fix.** The command writes it again when it continues the series.

**Test.** snapshot `TestSettingTheRepositoryRecreatesTheLostObjectOfTheCluster`.
