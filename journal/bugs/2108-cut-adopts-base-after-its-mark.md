# 2108: A cut adopted a base that ended after its mark

**Found by.** the simulator, once the fix of bug 2070 had changed when merges run.

**Cause.** A follower can apply entries before its leader, and upload a base of them. The export after a background base starts at the previous mark, so nothing compared the new mark with that base. The repository has a check of the same range, which the simulated one lacks; the case was not produced on real processes.

**Fix.** The attempt fails with `coverage`, and the next one adopts the base.

**Test.** `TestCutAdoptsNoBaseThatFollowsItsMark`.
