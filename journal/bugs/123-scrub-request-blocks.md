# The scrub route blocked, and a timeout cancelled the pass

**Found by** an independent model that tested access and monitoring. A client with a timeout of 15 s never got the result of a pass of 40 s.

**Cause.** The pass ran in the request's context.

**Fix.** It runs in the coordinator, and a repeated request joins it. With a `request_id`, a call returns `is_running` after 5 s. A call without one
still waits, because a client of 0.2.0 would take an early answer for a clean pass.

`snapshot scrub` now also exits with 1 for as long as damage remains. Before, only the pass that found it did, so a script that checked the exit status
missed what the cluster had found by itself.

**Tests.** snapshot `TestScrubContinuesBetweenTheCallsOfItsRequest`, `TestDamagedPointCannotBeHeld`.
