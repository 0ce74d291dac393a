# A damaged staged replica was never repaired

**Found by** the black-box check, with a damaged block during a restore.

**Symptom.** After the switch of generation, the node logged `cannot update the local replicas` every second, and never became ready.

**Cause.** `CreateReplica` failed if the state machine could not read its state, although a start opens such a replica as halted. And if the scrub had found
the damage while the state was only staged, the engine's single report reached no replica.

**Fix.** In both cases the replica is created as a damaged one, in one log frame, and a peer repairs it.

**Test.** `TestReplicaCreatedFromADamagedStagedStateIsRepaired`.
