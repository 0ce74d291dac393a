# 2843: Excluded nodes were accepted beside their running survivor

**Found by** an independent model that tested the fixes of [2840](2840-excluded-nodes-served-without-the-survivor.md) and [2841](2841-acceptance-stayed-below-a-recovery-fence.md).

**Symptom.** The survivor of a recovery ran behind a partition. The disks of the two excluded nodes were accepted, and both sides acknowledged writes, although both reached the repository (3 of 3 runs).
Before the fix of 2841, the accepted nodes refused clients if the recovery was ahead of the clock, and otherwise served too.

**Cause.** Those nodes had not run since the recovery, and so listed the survivor as up. identity `compareWithFence` took its fence for that of a peer that had been accepted earlier.
The disks did not count as behind, so nothing observed the running coordinator, but the acceptance still raised their version above the fence.

**Fix.** An accepted disk below such a fence also counts as behind if the repository's incarnation has a later recovery term than its topology. Its acceptance is then revoked beside a running survivor, and fences a silent one.
The same case passed in three variants, one run each.

**Cost.** Such a start reads the incarnation once more. A repository that fails during that read leaves the decision to the records, as before.

**Test.** identity `TestAcceptedDiskThatHasMissedARecoveryIsBehind`, which failed without the fix.
