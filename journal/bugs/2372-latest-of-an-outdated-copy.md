# 2372: `latest` selected an older snapshot after a change to an outdated copy of the repository

**Found by** an independent model that tested the fix of bug 2320. Release 0.3.0 has it too.

**Symptom.** Until the first cut in the copy, `restore latest` and `snapshot dump latest` exited with 0 and used the last copied snapshot, although the original had a newer one.

**Cause.** Only a time was checked against the last cut that the next series names.

**Fix.** `latest` gets the same check. A copy that the cluster has never used has no later series, so it resolves as before.

**Cost.** `latest` is also refused if the absent cuts are only recovery points. An id still works.

**Limit.** `@now` still stands for the newest cut of the repository that it is given.

**Test.** `TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts`.
