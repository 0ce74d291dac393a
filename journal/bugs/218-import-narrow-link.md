# Bug 218: import never finishes on a narrow link

**Found by** an independent model that tested clients.

**Symptom.** An import of 8 MB at 2 Mbit/s failed.

**Cause.** Each attempt had a fixed timeout for a whole batch.

**Fix.** An attempt gets twice the time of the previous one, and a timeout halves its number of requests. That import now takes 45 s.

**Failed attempt.** A second client loaded the slot map. go-redis then removes the host of a loopback address, which broke TLS.
`TestImportLoadsRDBAndCSV` now uses a secured cluster.

**Test.** clients `TestImportFinishesOnANarrowLink`.
