# 2621: A former repository never recorded a move after one failed try

**Found by** an independent model that tested the fix of bug 2465.

**Symptom.** After a crash of all nodes, with 1 s for each request to S3, a move succeeded, and `@now` in the former repository kept selecting its last cut. So it did after any outage of that repository during a move.

**Cause.** The coordinator dropped the notice of the move at its first failure, if all voters knew of the move. That rule served `shard recover`, and preceded the use of the notice by a selection by time.
Not yet holding the incarnation counted as a failure.

**Fix.** The notice moves to the documents `recovery/late-notices/`, for which no command waits, and every coordinator tries it once a second, like the fence. Earlier releases ignore those documents.
A clone drops it once two consecutive observations show another cluster's claims there. One is not enough, because the cluster's own last claim can arrive late.

**Cost.** A repository that is lost for good gets one more failing request a second.
A clone that can read its original's repository for the first time while the original is silent for 12.5 s writes the notice there, besides the fence. That is the known issue of a clone beside a stopped cluster.

**Limit.** The command does not wait for a late notice. In the slow case above, `@now` was refused 7 and 8 s after it had ended, with three nodes and with one. Until then the repository looks like that of a stopped
cluster: `TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove`.

**Test.** audit `TestTimeIsRefusedOnceARepositoryThatFailedDuringAMoveReturns`.
