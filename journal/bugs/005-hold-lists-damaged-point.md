# A hold listed a damaged recovery point

**Found by** an independent model that tested backups. `snapshot hold @TIME` in a period that the scrub had reported became the newest COMPLETE
snapshot, and `--keep-last 1` then deleted the only intact one.

**Cause.** Holding a point ignored the damaged periods, and checked no object.

**Fix.** The cluster refuses a point in a damaged period, published or not, and gives any other the same check as a new snapshot. `repository hold`
checks the periods and that the objects exist. A scrub now ends by checking the snapshots that were added during its pass; by reading, it skipped a
held point with a low number.

**Tests.** snapshot `TestDamagedPointCannotBeHeld`.
