# Bug 2036: a resent EXEC ignored a second watch, or an acknowledged TXN

**Found by** independent models that tested clients and checked histories.

**Symptom.** A resend overwrote data although another key that its client had watched had changed, or a `TXN` on a watched key had been acknowledged.

**Cause.** The resend ran if the watches on its own keys were intact. It saw neither a watch on another key, nor an intent whose outcome was not logged yet.

**Fix.** No unwatched `EXEC` runs beside an earlier open watch of its user and slot, intact or not ([rule 1](../exec-without-its-watch.md)).

**Cost.** A plain `MULTI` waits up to 1 s for a watcher in its slot, and is refused for 20 minutes after a lost one.

**Test.** kv `TestExecWithoutItsWatchOverwritesNothing`, `TestExecRunsAtMostOnce`.
