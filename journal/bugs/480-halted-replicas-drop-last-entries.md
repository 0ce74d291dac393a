# Halted replicas could all remove entries that none had stored

**Found by** a test of the fix of bug 89, on the scripted cluster. It was not seen on real processes.

**Symptom.** All three replicas were halted, and the leadership passed from one to another. After a truncation, the former leader too lacked the oldest entries.

**Cause.** A halted follower removed old entries if later commands existed and another replica led. But that leader can be halted too.

**Fix.** It removes them only if the group has committed a command since the halt. The replica that halts last therefore keeps its entries.

**Test.** `TestHaltedFollowerKeepsEntriesUnlessAPeerHasAppliedLaterOnes`.
