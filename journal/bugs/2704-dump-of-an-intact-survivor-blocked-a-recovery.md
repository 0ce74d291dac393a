# 2704: The dump of an intact survivor blocked `shard recover` on a half-empty disk

**Found by** an independent model that tested the fixes of bugs 2690 to 2694. The first fix of bug 2693 caused it, and no release has it.

**Symptom.** An intact survivor with 230 MiB was older than the newest snapshot, and 527 of 1,000 MiB were free. The shard answered `TRYAGAIN`, and its node loaded the snapshot again every 2 to 3 s (3 of 3 runs).

**Cause.** Every replaced survivor was dumped, so the disk needed space for the load, the dump and the reserve at once.

**Fix.** With a cut as the source, a survivor is dumped only if it is damaged, or the recovery has recorded a damaged survivor of its shard.

**Related costs,** which the same model showed, and which stay because the bugs that they replace were worse:

- Bug 2692: a read error of 1 s during a salvage copy halts a sole replica. Its node exits once the error has passed, and serves again after a restart (2 of 2).
- Bug 2690: a lasting read error in the log of a damaged last replica keeps `shard recover` from ending, because that log may have the last copy of a write (2 of 2).

**Test.** system `TestSurvivorIsSavedBeforeALoadFromTheRepositoryOnlyIfItWasDamaged`.
