# A copy with one host name for all its seeds never started

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. One of its servers had a former address of production. It called production, and quarantined its disk or exited.

**Cause.** The fix of bug 322 skipped a name if any of its addresses was the server's own.

**Fix.** Only the server's own addresses are skipped.

**Cost.** None.

**Test.** cluster `TestSharedHostNameKeepsTheAddressesOfOtherServers`.
