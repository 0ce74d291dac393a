# A primary that had lost its registration served beside the promoted standby

**Symptom.** Found by an independent test. `shard recover` re-formed the system group from a node that had missed `standby start`. After a partition and a promotion, both sites acknowledged writes.

**Cause.** The coordinator read that the repository had an unknown standby, but kept granting leases as a primary without one.

**Fix.** It adopts that registration, so that only the repository renews its lease. Recording a detach instead would let any copy of the cluster end the real standby's registration.

**Test.** `TestPrimaryThatHasLostItsRegistrationNeedsLeaseFromRepository`.
