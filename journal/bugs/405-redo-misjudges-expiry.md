# A redo put a write on the wrong side of its key's expiry

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** A shard voted 130 ms after an attempt began, just after the key had expired, so the credit created a new key. The redo added it to the
old key, with which it vanished. The report called the transaction completed.

**Cause.** The redo evaluates expiry at the start of the attempt. The time of the vote was only in the lost log.

**Fix (partial).** The survivors' states are the same for a vote just before and just after the expiry, so no redo can tell them apart. The report
now names, in `uncertain_keys`, each key whose value a redone write reads and whose expiry is within 4 s of that attempt's start.

**Why no redo can do better.** Take two runs in which an attempt starts 50 ms before the expiry. In one its request takes 100 ms, and in the other its reply does. The shard evaluates it on different sides
of the expiry, but every other shard receives the same messages at the same times.

| Change of the protocol | Why it is no fix |
|---|---|
| Put the time of the vote in its reply, and in the home's evidence | The home can be lost too, and logs that evidence only after the client has its reply. |
| Evaluate expiry at the start of the attempt | A read may have found the key gone since, and it would reappear. |
| Refuse a vote if the key has expired since the start of the attempt | A deleted key leaves no time. Refusing after any expiry on the shard would stop a shard whose keys expire all the time. |

**Test.** `TestRedoReportsAKeyThatMayHaveExpiredBeforeTheLostVote`, `TestKnownIssueRedoAddsACreditToAKeyThatHadJustExpired`.
