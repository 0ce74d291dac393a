# One flipped bit in the newest statement caused a false fork

**Found by** an independent model that tested backups. The cluster reported a copy of itself and dropped its holds, and `snapshot log` printed nothing
of the series.

**Cause.** A failed checksum counted as other contents, and the history could only be read from the head.

**Fix.** The catalog has the statement that it published, so staging continues past its damaged object and reports the damage. Readers start at the
last history record and report the head as a problem. A damaged object at a number that the cluster has not yet published still starts a new series,
because its writer is unknown.

**Tests.** repository `TestDamagedHeadIsNoForkAndHidesNoHistory`.
