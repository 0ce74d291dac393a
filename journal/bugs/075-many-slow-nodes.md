# 75: requests failed with a quarter of the nodes slow

Found by an independent model that tested overload. With 12 of 48 nodes congested, the first request was FAILED and the first snapshot came after 107 s.
Another model found by reading that the demo hid failed requests on saturated cores, by repeating them.

**Cause.** An abort names one node and a mark needs three aborts, so 20 attempts marked at most six nodes. On saturated cores no mark helps, and only more attempts do.

**Fix.** After any five delays in a row, the coordinator pings all nodes for over 3 s, and marks those of which every ping is late against the median, unless they are more
than a third. Blaming every late member of the barrier's probe would need a new message, because a relay reports only its slowest child.
An attempt that found every leader and was aborted for a delay no longer counts toward the 20; the limit of 100 remains. The demo no longer repeats a request.
It still sizes its load to the machine.

A first version marked after three pings. Near a packet cap it marked 16 of 48 nodes that were only saturated, and commits fell by a third.

**Result.** With 12 of 48 nodes slow, the request completed in 6 s.

**Cost.** A request that cannot succeed, because all round trips exceed the hold timeout, fails after 100 attempts and not 20.
No number of attempts guarantees a cut on cores that are always saturated.

**Tests.** `TestAbortsThatNameDifferentMembersStartASearchForSlowNodes`, `TestRetriesAreSpacedAndMarkTheSlowMember`.
