# A restore ignored damage that it had read

**Found by** an independent model that tested checkpoints.

**Symptom.** One node met a corrupt increment, logged it, and copied the shard from a peer. The restore succeeded, no scrub started, and all later cuts shared the damage.

**Cause.** The errors of a checkpoint were dropped because another source would report them, but a peer reads no repository.

**Fix.** A staging job lists each damaged object that it works around: in the search for increments, in a patch, in an earlier statement, and in its answers to other nodes. The coordinator has them scrubbed, and the restore fails if its cut needs one.
A plan, which a terminal requests first, now reports its failed reads too. Failing the job at once was rejected: damage in an earlier chain would have blocked the restore of an intact cut.

**Test.** `TestDamageThatAStagingNodeWorksAroundReachesTheCatalog`.
