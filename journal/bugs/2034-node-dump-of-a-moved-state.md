# 2034: The runbook listed no lost write of a diverged node

**Found by.** an independent model that followed the runbook on a packaged install.

**Cause.** `node dump` read only `DIR/current`. The runbook therefore made a directory as root, in which the service account could not create the lock, and a pipe hid the error. No path gave a quarantined state.

**Fix.** `node dump` also accepts a state itself. The runbook renames the state, and stops at the first error.

**Test.** The test of `node dump` as root in `test/membership/rollback_test.go`.
