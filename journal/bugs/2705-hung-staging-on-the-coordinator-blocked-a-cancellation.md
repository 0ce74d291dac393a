# 2705: A cancelled restore never ended while the coordinator's own staging hung

**Found by** one failure of `TestTerminalUserMustConfirmAndCanInterrupt` on a loaded machine. The restore stayed in `ROLLING_BACK` for 85 s, until the test's timeout.

**Cause.** The end of a restore cancels the node's job under the stager's mutex, and waits for the job's write. A call of the node to itself runs in the caller's goroutine, so its
context does not end a wait for that mutex. If the coordinator's last poll came just after the cancellation, its phase never returned. A later restore on that node hung in the same way.
The failed run had no goroutine dump, so this is from reading. The test below forces the same wait.

**Fix.** The call returns when its context ends, as a call to another node does.

**Rejected.** Checking for the end of the restore before taking the mutex. That narrows the race, and leaves the later restore.

**Test.** restore `TestRestoreIsCancelledWhileTheCoordinatorsStagingHangs`.
