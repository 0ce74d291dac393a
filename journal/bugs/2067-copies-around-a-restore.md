# Copies from both sides of a restore did not serve

**Found by** the work on bug 847; an independent model that tested identities reproduced it.

**Symptom.** A fork with one copy from after a restore answered `TRYAGAIN` for every key.

**Cause.** The earlier copies merged the later topology, erased their shards, and lacked the restored ones.

**Fix.** A start from copies continues in the generation of most voters. A copy of a later generation answers as a witness, keeps its data and says why it stays out.

**Tests.** identity `TestCopiesContinueInTheGenerationOfMostVoters`; membership `TestForkOfCopiesAroundARestoreContinuesWithItsMajority`.

**Cost.** Such a cluster has the data from before the restore.

**Limits and alternatives.** A shard with most of its replicas on the other side of the restore still needs `shard recover`, which `TestKnownIssueCopiesFromBeforeAndAfterARestoreDoNotServe` shows.
