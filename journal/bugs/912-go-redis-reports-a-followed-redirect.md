# The go-redis example reported MOVED for applied writes

**Found by** an independent model that tested clients.

**Symptom.** A pipeline was redirected, and the connection to the new leader broke. Its commands had the error `MOVED`, which means "not applied", although they were applied.

**Cause.** go-redis 9.22 leaves `MOVED` on a command that it sends again. After a connection error, `setCmdsErr` skips the commands that already have an error.

**Fix.** The example's pipeline hook, which runs before each attempt on a node, clears the errors.

**Other examples.** valkey-go replaces each result with that of the latest attempt. The redis-py example never resends a pipeline.

**Cost.** None. Applications that copied the example need the new line.

**Test.** clients `TestGoRedisDoesNotReportARedirectThatItHasFollowed`.
