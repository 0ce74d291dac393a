# One node's outdated mount made the scrub fail intact snapshots

**Found by** an independent model that tested backups. Three of four intact snapshots became FAILED.

**Cause.** A node checked only that its directory had the cluster's object, and the coordinator accepted its report.

**Fix.** The coordinator reads each reported piece itself, and checks that it sees the newest statement before it records damage.

**Cost.** Confirming real damage takes another second.

**Tests.** snapshot `TestOutdatedViewOfOneNodeFailsNoSnapshot`.
