# Recent volumes served old values while the coordinator ran 0.2.1

**Found by** an independent model that tested the operator's tools.

**Symptom.** During a rolling upgrade, all nodes returned to volume snapshots that were 50 s old, and served without `node accept-disk`.

**Cause.** Only a coordinator of 0.3 renewed its record every 5 s.

**Fix.** Upgraded voters do so while the coordinator runs 0.2.1, as for bug 2005.

**Tests.** identity `TestVoterRenewsItsRecordBesideALegacyCoordinator`.
