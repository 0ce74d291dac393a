# After a switchover, the former primary went back behind its final cut

**Symptom.** Found by the whole-node simulation, in 4 of 48 runs. A promotion in the next seconds lost writes from before the switchover, and printed a cut time after them.

**Cause.** The new primary's newest cut was still one that it had taken as a standby, of older contents.

**Fix.** A promotion records the cluster's last upload number, and a standby ignores the cuts up to it.

**Test.** `TestFormerPrimaryIgnoresCutsFromBeforeSwitchover`.
