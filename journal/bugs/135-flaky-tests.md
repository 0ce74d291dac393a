# Bug 135: tests failed now and then

**Found by** an independent model that read the journal.

| Failure | Cause and fix |
|---|---|
| The order search timed out | It searched the cuts without the clients' reads. They are now one history (bug 11). |
| `TestRollingRestartFailsNoWrite` | Bugs 76 and 95 could fail it, and are fixed. A hand-over on starved cores can still give `TRYAGAIN`. |
| `TestRestoreResumesAfterAMemberRestarts` | Bugs 76 and 98 could fail it. The slow marks and the fence on slow disks are fixed. |
| The mutant "applied index of a salvage source" survived | One of 20,000 simulator seeds exposed it, and unrelated changes altered that seed's run. A deterministic test now does. |
| `TestSnapshotDecidesAPendingTransactionByItsRecord` | A scheduled recovery point fell between the grant and a `GET`, 27 ms after the fault point. The `GET` then has to ask the coordinator (bug 11), which the test stalls. A sleep of 6 s at that place fails the old test every time. It now turns the schedule off first, and also checks a `GET` after its snapshot. |
| Tests that compare the snapshot list or use `latest` | The default schedule takes a snapshot on the hour. A build that took it every 5 s, and a recovery point every second, failed seven such tests. `clustertest` now starts no cluster in the last minute of an hour. A test that runs longer must turn the schedule off. |
| `TestLargeMessagesOfManyPeersShareOneMemoryLimit` | By design, a frame that takes 100 ms to arrive makes room for another. The test now fills the account that such a frame moves to. This cause is from reading the code; the failure did not recur. |
| `TestDamageDuringTheInstallationOfChangesCostsOneReplica` | Bug 486: the scrub needed about 19 s to report one flipped bit, and over the test's 60 s under load. The first guess was that the node had not applied the value. In 96 runs it always had, but in 6 it lacked another, so the test now waits for that too. |
| Two tests of a series without a cut | A statement of expiry follows the first cut of a series. On a slow disk it took the number of the test's forced statement. The tests now wait for it. |
| `TestRecoveryFollowsAChangeOfRepositoryThatOnlyItsVoterMissed` | Bug 690. |
| `TestCutOffMajorityStopsBeforeItsShardIsReplaced` | Most likely bug 691. |
| The demo's key count was a shard too high | A sum over nodes is not atomic across a change of leader. Each node's own count is exact meanwhile: `TestKeyCountOfANodeHasWholeShardsWhileLeadersMove`. |

No cause is confirmed for the earlier failures of `TestExportSurvivesSlowSystemGroup`, or of the fault suite under starvation.
