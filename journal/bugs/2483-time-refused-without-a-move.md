# 2483: `@TIME` was refused in a repository that the cluster had never left

**Found by** an independent model that tested the fixes of the feed, revert and the selection of cuts.

**Symptom.** Three times that release 0.3.0 accepts were refused: 30 s after the last recovery point of a lost site, and without recovery points, a time at which a stopped cluster of 0.3.0 had run,
and the current time of an upgraded cluster whose series had begun after a rollback.

**Cause.** The fix of bug 2420 required evidence that the cluster had used the repository until 10 s before the time. Release 0.3.0 writes none, and a series that it began does not name the scope of its claims.

**Fix.** A time is refused only on evidence of a move. The observation of the claims is gone, and with it a wait of 12.5 s.

**Cost.** After an unrecorded move, `@TIME` selects the last cut as in 0.3.0, and not only for 10 s. `TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove` shows it.

**Test.** `TestTimeIsAcceptedWithoutEvidenceOfAMove`.
