# A scrub returned the report of an earlier pass

**Found by** an independent model that tested the fixes of the backup. After a request without an id had disconnected, the next one got its clean
report although a pack had become corrupt since.

**Cause.** The fix of the blocking scrub route kept finished passes for 10 minutes, also under the empty id.

**Fix.** A request without an id joins only a running pass.

**Tests.** snapshot `TestScrubWithoutAnIDGetsNoReportOfAnEndedPass`.
