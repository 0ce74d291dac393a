# Volumes from before a change of repository served old values

**Found by** an independent model that tested the operator's tools.

**Symptom.** All nodes returned to volume snapshots from just before `snapshot settings --repository`, and served without `node accept-disk`.

**Cause.** A start reads the records in the repository that its cached topology names, and those ended at the change.

**Fix.** The coordinator writes a last record to each former repository, together with its fence, and repeats both until they succeed. Each node saves its topology as soon as the repository changes.

**Tests.** membership `TestVolumesFromBeforeAChangeOfRepositoryWait`.

**Limits and alternatives.** The fence's version alone would also have stopped intact disks whose cached topology was merely old.
