# A second restore before finalization lost the writes since the first

**Found by** an independent model that tested restores.

**Symptom.** Before `upgrade finalize`, a safety snapshot built on the unread, damaged source of the previous restore. It was COMPLETE, no node kept the replaced data, and the undo failed.

**Cause.** The restore waited only 3 s for the verdict on that source, although the nodes could keep nothing. The read of the latest cut found no cut of the generation, and so read nothing.

**Fix.** Where the nodes cannot keep the replaced data, the restore waits for the verdict, and the shards upload new bases after damage. The read of bug 2131 covers this case too.

**Test.** `TestUnfinalizedRestoreWaitsForTheFullReadOfThePreviousSource`.

**Cost.** Before finalization, a restore with a safety snapshot also waits for the full read of its own source. Clients are served meanwhile.
