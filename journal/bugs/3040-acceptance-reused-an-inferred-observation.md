# An acceptance took a running coordinator for stopped

**Found by** `TestAcceptedDiskDoesNotServeBesideALaterCoordinator`, on the first version of timelines. No release had it.

**Symptom.** An accepted disk superseded a later node that was running as the coordinator, 9 s after the acceptance.

**Cause.** The disk's only voter had recorded its stop, so the waiting node counted the incarnation as quiet, and cached that. The observation before the
append used the cache, although later nodes can have replaced those voters.

**Fix.** A store without a topology trusts only an observation that has lasted its whole duration.

**Test.** The same.
