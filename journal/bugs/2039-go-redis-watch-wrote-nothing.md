# Bug 2039: the manual called go-redis's default Watch safe

**Found by** an independent model that tested clients.

**Symptom.** During restarts, `ClusterClient.Watch` returned nil without calling its function.

**Cause.** go-redis 9.22 overwrites the error if the last attempt is redirected. The server sees no request of that transaction, so it cannot help. The example's hook prevents it, but the manual no longer required the example.

**Fix.** The manual requires the example clients for `WATCH` again. The library itself still has the fault.

**Test.** clients `TestGoRedisReportsAWatchThatStaysRedirected`.
