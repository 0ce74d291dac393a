# A request failed after seconds of throttling

**Found by** a comparison of the driver of 0.3.1 with Amazon's guidance, and a mock server.

**Symptom.** A request failed after 5.3 s of `SlowDown`, and a restore then read the whole shard again.

**Cause.** Throttling had the 16 tries of any other transient error, although Amazon throttles a prefix until it has repartitioned it.

**Fix.** A throttled request has 5 minutes, and waits in a [queue](../pack-cache.md#the-driver) that lowers the concurrency. `TestRequestsOutlastMinutesOfThrottlingAtALowRate` covers it.
