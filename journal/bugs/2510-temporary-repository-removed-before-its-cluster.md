# 2510: A test's temporary directory was removed while its servers wrote to it

**Found by** a repetition of new tests on loaded cores. Only tests were affected.

**Symptom.** membership `TestKnownIssueLaterNodeInAnUnlistedRepositoryIsNotFenced` failed in 2 of 10 runs with "TempDir RemoveAll cleanup: directory not empty".

**Cause.** The test moved the repository to `t.TempDir()` after the start of the cluster. Cleanups run in reverse order, so the removal raced with the servers' writes. Other tests do the same.

**Fix.** `clustertest.Start` calls `t.TempDir` first. That registers the removal of all of the test's temporary directories before the cleanup that stops the servers.

**Test.** clustertest `TestTemporaryDirectoryIsNotRemovedWhileTheServersRun`.

**Cost.** None.
