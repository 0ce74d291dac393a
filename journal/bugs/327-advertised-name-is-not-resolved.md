# Seeds that advertise host names do not rejoin after a chown

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. With IP addresses or fully qualified names in `--join`, 2 of 10 shards stayed unavailable. 0.2.0 passes.

**Cause.** The fix of bug 322 resolves the seeds, but not the topology's addresses.

**Fix.** Both sides are resolved. A `chown` without a reboot needs no comparison, because the directory is provably the same.

**Cost.** A copied data directory can make a DNS query for each node at its start.

**Test.** membership `TestCopiedSeedWithAnAdvertisedHostNameRejoins`; cluster `TestServerThatMayBelongToACopyIsRelocating`.
