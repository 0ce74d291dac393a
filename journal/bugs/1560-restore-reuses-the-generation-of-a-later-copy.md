# A restore reused the generation of a later copy

**Found by** a model that tried the documented way out after a start from copies of both sides of a restore (bug 847).

**Symptom.** The voters' copies were from before a restore. Another copy was from after it, and started last. `restore --replace` then stayed in `STARTING`.

**Cause.** The system group did not know generation 2, and assigned it again. The later copy had already erased its replicas of that generation, and refused to create them again.
By reading, its checkpoints of that generation could also have passed for those of the new contents.

**Fix.** A start from copies skips 10 generations, as it skips 10 restore ids, and discards a retained generation. The report of `shard recover` recognized the next restore by
`generation + 1`, and now reads which generation was replaced.

**Test.** `TestRestoreOverCopiesFromBeforeAndAfterARestoreReusesNoGeneration`.
