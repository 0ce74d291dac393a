# The only replica was restored from a damaged checkpoint

**Found by** an independent model that tested checkpoints. It was a known issue.

**Symptom.** With one replica, the restore of an intact snapshot succeeded. The first transaction on a key of the damaged block halted the shard.

**Cause.** A clone above 32 MiB was not read, because peers would repair it.

**Fix.** If the shards start with fewer than three replicas, a node verifies every block of the checkpoint's files before it clones them. After damage it deletes the checkpoints of that file, and uses another source.
A scan of the records was rejected, because it reads neither the filters nor the expiry index. With more replicas, the engine scrubs a clone as soon as it is live.

**Test.** `TestOnlyReplicaIsStagedFromTheRepositoryIfItsLargeCheckpointIsDamaged`, `TestScrubOfACloneFindsDamageAgainAfterARestart`.

**Cost.** With one or two replicas, a restore reads each node's data once from its disk.
