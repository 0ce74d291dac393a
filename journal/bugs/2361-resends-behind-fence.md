# 2361: Resends of failing uploads kept the fence for 60 s

**Found by** an independent model that tested the fixes of restores.

**Symptom.** A repository answered each upload with 503 after 8 s. Clients got `LOADING` for 60 s instead of at most 30 s.

**Cause.** Since the fix of bug 2310 a running export is progress of a safety snapshot, and the export counted each resend of a request body.

**Failed attempt** (8dbec32d, undone). An upload of fenced shards reported only the bytes beyond the furthest offset of an earlier try, and the same case refused clients for 15 s.
An independent model then showed that a single 503 on a link of 200 kB/s failed a restore that 0.3.0 completes. That is worse than the longer refusal.

**Rejected.** Counting only the first resend. The driver itself restarts a silent request after 4 s and again after 8 s, so a repository that answers after 10 s needs the third try. A slow link could not survive two errors either.

**Fix.** Behind a fence, the resends of a request are progress until it has waited 15 s in all between its tries' last bytes and the next tries. The node's timeout of 15 s follows, which gives the documented 30 s.
The time in which bytes move is not counted, so a slow link keeps all its tries.

| Case, one run each | `LOADING` | Restore |
|---|---|---|
| Each upload gets 503 after 3, 5 or 8 s, or hangs | 26 to 27 s | Fails |
| 200 kB/s and one 503, at once or after 8 s | 43 s, 42 s | Completes |
| 200 kB/s and two 503s | 64 s | Completes |

**Tests.** `TestUploadsThatFailSlowlyEndTheFenceAfter30Seconds` on real processes, `TestResendsAreProgressUntilTheRequestHasWaitedForItsLimit` and `TestResendBudgetCountsWaitsButNotTheTimeOfASlowLink`.

**Cost.** A restore no longer outlasts a repository that fails its uploads for 30 to 60 s.
