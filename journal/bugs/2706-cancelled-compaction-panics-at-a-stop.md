# 2706: A cancelled compaction panicked while the engine closed

**Found by** one run of the storage tests with the race detector on a loaded machine.

**Symptom.** The process ended with `did not find manual compaction with id 2`.

**Cause.** `Engine.Close` cancels the compaction that reclaims a keyspace. Pebble 2.1.7 removes it from its queue, but keeps it as its cached pick, and panics when the scheduler grants that.

**Fix.** The scheduler recovers from that one panic. Pebble has by then dropped the pick and released its locks, and has started nothing.

**Rejected.** Stopping the scheduler before the cancellation, because the last flush would then run without compactions. Not cancelling would make the stop wait for the compaction.

**Test.** pebbleutil `TestSchedulerSkipsAManualCompactionThatWasCancelledAfterItsPick`.
