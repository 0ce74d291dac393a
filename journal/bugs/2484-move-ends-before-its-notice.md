# 2484: A move succeeded before the former repository had recorded it

**Found by** a review of `TestTimeIsRefusedInAFormerRepository`, which repeated its command until that was refused.

**Symptom.** If the former repository took 1 s for the write of the notice, `@now` and `@TIME` there selected the last cut after `snapshot settings --repository` had succeeded, in 4 of 4 runs.

**Cause.** The command waited only until `shard recover` could not undo the move, for which 200 ms and current voters suffice. By the code, a move before the first notice of a series, which can take a second,
is also recorded under the previous series or nowhere. That was not reproduced.

**Fix.** The command waits up to 5 s for the notice of the current series before the move, and up to 5 s for the write to the former repository after it. The test no longer repeats its command.

**Cost.** A move from a hung repository takes 5 s longer. It still succeeds, because that repository may be lost for good.

**Tests.** `TestTimeIsRefusedRightAfterAMoveFromASlowRepository`, `TestTimeIsRefusedInAFormerRepository`.
