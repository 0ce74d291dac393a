# `INFO keyspace` reported no keys, or an old count

**Found by** an independent model that tested the product from outside.

**Symptom.** On a node with a million keys, the first `INFO keyspace` was that of an empty database. Later ones had the count that the previous `INFO` had started, however old.

**Cause.** Only `INFO` starts an estimate, and it waited 50 ms for it.

**Fix.** An `INFO` that names the section waits up to 2 s. A running estimate also publishes partial results, scaled from the slots read so far, which replace
an estimate that is absent, empty or over a minute overdue. A periodic estimate was rejected for its steady cost.

**Tests.** frontend `TestInfoReportsNoEmptyOrOutdatedKeyspaceDuringASlowEstimate`; kv `TestPartialKeyEstimatesAreScaledToAllSlots`.

**Cost.** Every `INFO` that arrives during an estimate waits for it, up to 50 ms or 2 s. A partial result is imprecise if few hash tags hold most keys.
