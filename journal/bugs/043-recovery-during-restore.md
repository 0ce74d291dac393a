# `shard recover` unfenced a shard during a restore

**Found by** an independent model that tested power loss and outdated survivors.

**Symptom.** A shard that was re-formed during SAFETY_SNAPSHOT acknowledged about 600 writes, which the restore discarded.

**Cause.** The fence is an entry of the shard's log, which the survivor and the recovery point lacked.

**Fix.** The update that re-forms shards is refused while the topology has `IsReplacing`. Failing the restore instead would be a change that
the operator has not confirmed.

**Test.** `TestShardRecoveryIsRefusedDuringARestore`.
