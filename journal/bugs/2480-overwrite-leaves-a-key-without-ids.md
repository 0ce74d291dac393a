# 2480: `revert --overwrite` left a key after four runs beside a writer

**Found by** an independent model that tested the fixes of the feed, revert and the selection of cuts.

**Symptom.** Four runs beside a writer took under 1 s. The key then stayed a conflict for `--transaction-retention`, also without writers, and the error advised `--overwrite`.

**Cause.** The fix of bug 2421 wrote no key without an unused id that later runs could find, and each refused try uses one.

**Fix.** `--overwrite` then uses a random id, because earlier runs do not decide its write. A plain run still leaves the key, and its error names the cause and the remedy.

**Rejected.** Letting a refused try use nothing. `GUARDFAILED` is final for an id, and the id must be stored together with the write, so a client cannot know beforehand which try needs one.
An id that is written after the commit is lost if the run is interrupted.

**Limit.** No run finds the random id. Plain runs leave the key while all other ids are used, but once those expire, one can undo a later write of the value of `--to`. That is bug 2620.

**Tests.** `TestRevertOverwritesAKeyWhoseIDsAreAllUsed`, `TestRevertLeavesAKeyWhoseTryNoLaterRunCouldFind`.
