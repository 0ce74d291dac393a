# A read-only TXN of a due key waited for a barrier

**Found by** an independent model that tested the core. The fix of bug 880 caused it, so no release has it.

**Symptom.** With barriers of 60 ms, 7 of 570 and 14 of 588 read-only transactions took 55 to 69 ms. Their key was due and had an intent whose outcome was not logged.

**Cause.** A time of 0 told the read to return due keys, during a barrier and after the clock had been advanced once. Since bug 880, a key that only an intent keeps alive
was due at any time. The read therefore proposed expiry commands in a loop, until the barrier ended or the intent was decided.

**Fix.** During a barrier, the read proposes nothing. After its first expiry commands, it proposes more only if they log a known outcome.

**Rejected.** Returning due keys whenever the time is 0 would bring back bug 880 for a commit that a probe finds after a change of leader.

**Test.** kv `TestSessionWaitsForADueKeyOnlyIfALogEntryCanExpireIt`.
