# `shard recover` listed nothing after the upgrade from 0.1

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** A shard was loaded from a snapshot of 0.1. None of 100 partial transfers was listed, and there was no `unlisted_until`.

**Cause.** Release 0.1 kept no evidence, and only retired evidence counted as missing.

**Fix.** The report has `unlisted_until` if a shard falls back to a cut of 0.1, or to an unknown time while any shard has an id that 0.1
committed in this generation. The time is that of the recovery, because that of the upgrade is not stored.

Marking the header at the first command of version 2 would change how logged entries replay.

**Test.** `TestCommitsOfTheFirstReleaseGiveATimeRange`.
