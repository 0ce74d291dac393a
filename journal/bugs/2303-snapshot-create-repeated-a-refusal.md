# `snapshot create` repeated the refusal of an unknown address

**Found by** an independent model that tested the fixes of identity and fencing. A regression of bug 2250.

**Symptom.** The command failed after 22 s instead of 3 s.

**Cause.** Its retry loop did not count `ErrWrongCluster` as a refusal.

**Fix.** It does now.

**Test.** snapshot `TestCreateDoesNotRepeatARequestForTheWrongCluster`.
