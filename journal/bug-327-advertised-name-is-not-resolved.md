# Seeds that advertise host names do not rejoin after a chown

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. With IP addresses or fully qualified names in `--join`, 2 of 10 shards stayed unavailable. 0.2.0 passes.

**Cause.** The fix of bug 322 resolves the seeds, but not the topology's addresses.

**Open.** No fix was tried.

**Test.** cluster `TestKnownIssueAdvertisedHostNameIsNotResolved` shows the cause.
