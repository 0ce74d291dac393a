# 2468: The race detector crashed in a test of the redo

**Found by** a full run of the tests.

**Symptom.** Package `recovery` ended with a segmentation fault inside the race detector, once.

**Cause.** By the source of Go 1.26, all timers of a `synctest` bubble share one context of the detector, and a timer that is already due runs on the goroutine that selects on it.
The concurrent calls of a redo each slept for 0 s, so several threads used that context at once.

**Fix.** `syncutil.Sleep` creates no timer for a duration that has already passed.

**Test.** None forces the crash.
