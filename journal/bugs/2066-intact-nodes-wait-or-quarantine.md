# Intact nodes waited or quarantined themselves

**Found by** an independent model that tested identities.

**Symptom.** With a slow repository, earlier copies quarantined themselves instead of waiting for the operator. A repeated fork looked rolled back at its first restart. A node that was down while its peers moved never found them.

**Cause.** An objection counted although its witness had not read the records yet. A fork's claims started at 0, below those of a discarded fork. A member ignored the address of a peer that invited it.

**Fix.** Such an objection is deferred until the witness has read the records, for at most 15 s. A fork's first claim is the wall time. An inviter's address is verified and used.

**Tests.** identity `TestObjectionWaitsForItsWitnessToReadTheRecords`, `TestForkIsNotBehindTheRecordsOfADiscardedFork`; membership `TestAbsentNodeFindsItsMovedPeers`.

**Cost.** During an outage of the repository, an outdated disk among starting peers is rebuilt up to 15 s later.
