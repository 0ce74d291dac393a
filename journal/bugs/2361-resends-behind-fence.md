# 2361: Resends of failing uploads kept the fence for 60 s (open)

**Found by** an independent model that tested the fixes of restores.

**Symptom.** A repository answered each upload with 503 after 8 s. Clients got `LOADING` for 60 s instead of at most 30 s.

**Cause.** Since the fix of bug 2310 a running export is progress of a safety snapshot, and the export counted each resend of a request body.

**Failed attempt** (8dbec32d, undone). An upload of fenced shards reported only the bytes beyond the furthest offset of an earlier try, and the same case refused clients for 15 s.
An independent model then showed that a single 503 on a link of 200 kB/s failed a restore that 0.3.0 completes. That is worse than the longer refusal. Counting only the first resend has not been tried.

**Test.** The expected failure `TestKnownIssueResendsOfAFailingUploadCountAsProgress` covers the driver.
