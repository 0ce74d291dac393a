# Copies from both sides of a restore did not serve

**Found by** the work on bug 847; an independent model that tested identities reproduced it.

**Symptom.** A fork with one copy from after a restore answered `TRYAGAIN` for every key.

**Cause.** The earlier copies merged the later topology, erased their shards, and lacked the restored ones. Even a copy that had every shard could not send one before its first commit, which needed the receiver.

**Fix.** A start from copies continues in the later generation if the voters that have it are a majority, or have a replica of each shard. Otherwise a later copy answers as a witness, keeps its data and says why it stays out. A replica can send its state before it has applied an entry.

**Tests.** identity `TestCopiesContinueInAGenerationThatTheVotersCanServe`; multiraft `TestOnlyReplicaWithRestoredDataSendsItBeforeItsFirstCommit`; membership `TestForkOfCopiesAroundARestoreHasTheRestoredData`.

**Cost.** If the later copies stay out, the cluster has the data from before the restore.

**Limits and alternatives.** The first rule always followed most voters, and so discarded a later copy that had every shard. A shard without enough replicas in the chosen generation still needs `shard recover`, which `TestKnownIssueCopiesFromBeforeAndAfterARestoreDoNotServe` shows.
