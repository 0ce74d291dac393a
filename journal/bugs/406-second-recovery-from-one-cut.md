# Two recoveries from one cut left transfers partial and unlisted

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** In a cut under load, one shard had applied 27 transfers that were still staged on their home. That shard was loaded from the cut, and
later the home too. The home aborted them, and a resend credited twice.

**Cause.** A cut has votes but no evidence. Once the first shard had released those votes, nothing showed its grants.

**Fix.** A redo first writes evidence for every applied vote of its shards.

**Test.** `TestSecondRecoveryFromOneCutFindsTheGrantsOfTheFirst`.
