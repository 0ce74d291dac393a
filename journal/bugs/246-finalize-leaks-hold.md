# `upgrade finalize` during a restore left its hold behind

**Found by** an independent model that tested the fixes of the backup. The hold `restore 1` stayed after the restore had ended.

**Cause.** The reason of the cluster's own hold depends on the cluster version, which was read once to add it and again to release it.

**Fix.** The catalog remembers the holds that were added in the old form.

**Tests.** catalog `TestInternalHoldIsReleasedAcrossAnUpgrade`.
