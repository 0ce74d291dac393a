# bench ignored SIGTERM after its servers had died

**Found by** a run on separate machines, in which `bench` kept running for 110 s after the signal, and left no report.

**Cause.** The reads of the live ledger's check have a timeout of two minutes, and the client resent each until then, whatever the run's context said.
The report was written only after all checks.

**Fix.** A request has a channel that ends its resends, so `bench` exits within one backoff. The report file is written after the load and after each check.
A cancelled check saves nothing, since the keys that it had not read would count as lost.

**Test.** bench `TestBenchKeepsItsResultsAndObeysSIGTERMAfterTheServersDie`.
