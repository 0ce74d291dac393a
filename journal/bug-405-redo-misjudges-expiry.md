# A redo put a write on the wrong side of its key's expiry

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** A shard voted 130 ms after an attempt began, just after the key had expired, so the credit created a new key. The redo added it to the
old key, with which it vanished. The report called the transaction completed.

**Cause.** The redo evaluates expiry at the start of the attempt. The time of the vote was only in the lost log.

**Fix (partial).** The survivors' states are the same for a vote just before and just after the expiry, so no redo can tell them apart. The report
now names, in `uncertain_keys`, each key whose value a redone write reads and whose expiry is within 4 s of that attempt's start.

**Test.** `TestRedoReportsAKeyThatMayHaveExpiredBeforeTheLostVote`, `TestKnownIssueRedoAddsACreditToAKeyThatHadJustExpired`.
