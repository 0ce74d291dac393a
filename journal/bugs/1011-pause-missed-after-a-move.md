# Nodes that had missed a move ignored a pause of writes

**Symptom.** A shard's majority that was absent while the other nodes started at new addresses kept taking writes after `pause-writes`.

**Cause.** The moved nodes took themselves for a possible copy, and recorded the pause under another name in the repository.

**Fix.** A move no longer changes any name in the repository.

**Test.** `TestMajorityThatMissedAMoveTakesNoWriteDuringAPause`.
