# A clone was not recognized beside a coordinator of 0.2.1

**Found by** an independent model that tested identities.

**Symptom.** During a rolling upgrade, a clone at the same addresses in another network deleted a snapshot of its running original.

**Cause.** A coordinator of 0.2.1 claims no incarnation, so the clone's observation ended at once. While its topology listed such a node, it also wrote the original's records.

**Fix.** Upgraded voters renew their records every 5 s while the coordinator runs 0.2.1. A process that did not stop cleanly, and finds none of the listed 0.2.1 voters running, observes before it writes a record. Its coordinator then waits until the records have stayed those of this release for 65 s, because a node of 0.2.1 replaces a foreign record within a minute.

**Tests.** witness `TestObservationFindsAnOriginalThatReplacesTheRecordOfItsClone`.

**Cost.** If all machines of 0.2.1 crash and start with this release ([bug 2220](2220-backups-waited-after-a-crash-of-0.2.1.md)), backups, restores and `pause-writes` wait about 80 s.

**Limits and alternatives.** Waiting for the periodic records of 0.2.1 would take up to four minutes. A clone that itself runs a voter of 0.2.1, or whose disks an operator has accepted, is still not recognized.
