# A restore rolled back on slow disks

**Found by** an independent model that tested the documented limits.

**Symptom.** With syncs of 2 s, every restore failed with "could not be fenced within 10s".

**Cause.** A shard's command is given up after 1.5 s. Each fence was applied, but its result never arrived, and neither did that of a
repetition.

**Fix.** A leader first reads the fence from its applied state. The timeout starts again while further shards are fenced. The restore of the
script then took 120 s with syncs of 1.6 s, and 139 s and 149 s with 2 s.

Longer timeouts alone, for the phase and for each call, failed in three of three runs.

**Not changed.** A restore still fails after 15 s without a staging node, and a repetition stages only what is missing. The manual promises
that, and several fault tests check it. Continuing instead would need a revision of the layout in each staging request.

**Test.** `TestShardsAreFencedAlthoughEachCommandTimesOut`.
