# 2492: Failing uploads of a salvage copy kept clients refused for up to 104 s

**Found by** an independent model that tested the fixes of restores.

**Symptom.** During a restore over a lost majority, healthy shards answered `LOADING` for 61 s if each upload got a 503 after 3 s, and for 104 s if the uploads hung.

**Cause.** The export had the staging's timeout of 2 minutes, and counted every resend as progress.

**Fix.** Behind a fence the export fails after 15 s without progress, and resends count until their request has waited 10 s. The two cases now refuse clients for 37 s and 35 s,
which includes the 12.5 s for cut-off nodes. With the 15 s of a safety snapshot for resends, they took 40 s and 39 s.

**Cost.** Such a restore fails after an outage of the repository that it would have outlasted, and if each upload succeeds only after 13 s (2 of 2 runs; 11.5 s passes). The copy of a kept generation refuses no client, and keeps the long timeout.
[Bug 2632](2632-slow-uploads-failed-a-salvage-copy.md) raised the 10 s to 15 s.

**Test.** `TestUploadsOfASalvageCopyThatFailSlowlyEndTheFenceAfter30Seconds`.
