# 2361: Resends of failing uploads kept the fence for 60 s

**Found by** an independent model that tested the fixes of restores.

**Symptom.** A repository answered each upload with 503 after 8 s. Clients got `LOADING` for 60 s instead of at most 30 s.

**Cause.** Since the fix of bug 2310 a running export is progress of a safety snapshot, and the export counted each resend of a request body.

**Fix.** An upload of fenced shards reports only the bytes beyond the furthest offset that a try of the request has reached. The same case now refuses clients for 15 s. Other uploads still count resends, because no client waits for them.

**Test.** `TestResentBytesAreProgressUnlessTheContextExcludesThem` covers the driver. Its use behind the fence was checked on real processes, and has no test of its own.

**Cost.** A restore fails if the uploads of a node only repeat requests for 15 s.
