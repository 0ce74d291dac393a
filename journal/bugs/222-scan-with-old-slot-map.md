# Bug 222: scan_iter omits the keys of a restarted node

**Found by** an independent model that tested clients.

**Symptom.** A client that had connected during a restart returned 2,004 of 3,000 keys 12 minutes later.

**Cause.** Its slot map lacked that node, nothing made it reload the map, and the other nodes cover lost leaderships for 11 minutes.

**Fix.** The documented client reloads the map before a scan, and the page says that other libraries need that too.

**Attempts, cost and limits.** A server cannot know which nodes a client will scan. `CLUSTERSCAN` does not depend on the map.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.
