# Beside a slow clock, a TTL of 2 s became an hour

**Found by** an independent model that tested wrong clocks.

**Symptom.** With one node down and another restarted an hour behind, `SET PX 2000` and `TXN ... PEXPIRE 2000` stored a TTL of an hour.

**Cause.** The leader added the lag of the group's time to each TTL. But a TTL starts at the replicated clock if that is later, so the lag counted twice.

**Fix.** `kv.Service.GetMaxTimeLagMillis` measures the lag from the time that a command gets. Plain commands and transactions both use it.

**Test.** kv `TestTTLExtensionExcludesTheLeadOfTheReplicatedClock`.

**Cost.** None.
