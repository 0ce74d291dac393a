# Bug 135: tests failed now and then

**Found by** an independent model that read the journal.

| Failure | Cause and fix |
|---|---|
| The order search timed out | It searched the cuts without the clients' reads. They are now one history (bug 11). |
| `TestRollingRestartFailsNoWrite` | Bugs 76 and 95 could fail it, and are fixed. A hand-over on starved cores can still give `TRYAGAIN`. |
| `TestRestoreResumesAfterAMemberRestarts` | Bugs 76 and 98 could fail it. The slow marks and the fence on slow disks are fixed. |

No cause is confirmed for the earlier failures of `TestExportSurvivesSlowSystemGroup`, the demo's key count, or the fault suite under starvation.
