# A restart was taken for `shard recover`, and stalled transactions

**Found by** an independent model that tested the core.

**Symptom.** After a bare majority had restarted, no cross-shard transaction of a node committed for 25 s.

**Cause.** A restart can raise the term to the Unix time, and any such gap made a home ask its participants to look in their evidence. Each
scanned all of it once for each home, on its only executor.

**Fix.** A home asks for that only if the topology shows a recovery after the attempt. One scan now serves all re-formed homes, which
shortens a real recovery in the same way.

**Test.** `TestOnlyAReformedHomeMakesParticipantsScanTheirEvidence`.
