# 2081: the window in `status` included partial points of release 0.2.1

**Found by** a review of the admitted limits.

**Cause.** `status` took PARTIAL from a flag of each run, which 0.2.1 does not set. Only `snapshot window` [read the manifests](1370-window-includes-partial-points-of-0.2.1.md).

**Fix.** If the window starts before the transaction checksum did, the coordinator reads those manifests in the background, and divides the runs as `snapshot window` does.

**Cost.** Until those points have expired, each coordinator reads them once. `status` has the undivided window until then.

**Test.** repository `TestWindowAndHistoryShowThePartialCutsOfRelease021`.
