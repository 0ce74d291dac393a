# 2673: `shard recover` reported a rolled-back survivor as complete

**Found by** an independent model that read the code of the recovery. A test with real processes confirmed it.

**Symptom.** With two replicas, one node was lost and the other was rolled back and accepted. The report had `is_complete`, although the shard lacked acknowledged writes.

**Cause.** Half of the voters include one of every majority. That proves nothing if such a voter has forgotten what it acknowledged.

**Fix.** A replica on a disk that was once accepted or forked counts towards that proof only if it has been current since its process started. The field needs cluster version 5.

**Rejected.** Applying the rule to every disk needs no new field, but denies the proof to an intact survivor that has restarted.

**Cost.** Such a disk also loses the proof after any later restart, until its replica is current again. The recovery then treats it as one survivor of three. The bug remains until the upgrade is finalized.

**Test.** membership `TestRecoveryFromAnAcceptedHalfOfTheVotersIsNotComplete`.
