# `status` and the console hid damaged points, and showed a scrub that never ran

**Found by** an independent model that tested access and monitoring. The console flagged nothing after the scrub had reported a damaged period, and
`last_scrub_time` appeared although the repository was absent.

**Cause.** The status had no field for the periods, and the time from which the first pass is scheduled was stored as a pass's end.

**Fix.** The status has `damaged_points`, which `status` and the console show, and the stored time is marked until a pass ends. `covered_time` and the
age metric also stop at the last intact point.

**Tests.** snapshot `TestDamagedPointCannotBeHeld`, `TestStatusShowsNoScrubBeforeOneHasPassed`; repository `TestDamagedPointCoversNoTime`.
