# A seed with a host name never rejoined

**Found by** an independent model that tested the fix of bug 293. With host names in `--join` and advertised IP addresses, seeds stayed in `LOADING` after a `chown`.

**Cause.** Addresses were compared as strings, so the seeds looked like servers of a copy.

**Fix.** The comparison resolves the names.

**Cost.** A copied data directory makes DNS queries at its start. If they fail, the node waits as before, until it is restarted.

**Test.** cluster `TestServerThatMayBelongToACopyIsRelocating`.
