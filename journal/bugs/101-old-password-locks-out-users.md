# Bug 101: an old password locks accepted users out

**Found by** an independent model that tested access control and the admin API.

**Symptom.** 200 retrying clients filled all 10,000 connections of a node.

**Cause.** Every login waited for bcrypt in an unbounded queue, and kept its connection.

**Fix.** Equal logins share one check, whose result is remembered. At most 8 distinct passwords wait for one user and 64 in all; the rest get
`TRYAGAIN`.

**Test.** auth `TestWrongPasswordsDoNotQueueWithoutBoundOrLockOutAnotherUser`.
