# 2232: `status` gave two times that did not hold

**Found by** independent models that watched the console and tested checkpoints. Both were known issues without a test.

| Field | Symptom | Cause | Fix |
|---|---|---|---|
| `covered_time`, which the console shows as "Writes backed up until" | It advanced on an idle cluster without its repository. | An attempt without changes makes no request. | The time is reported, also as a metric, only after the repository has shown the series' last statement. |
| `earliest_checkpoint_time` | It preceded cuts that restore slowly. | A cut of a former series uses no checkpoint, and one with former recipients is uploaded again. Only a later large base moved the time. | Either change moves it at once, and reports from before that count as none. |

**Cost.** An idle cluster checks its repository once for each recovery interval. Each node takes another checkpoint after such a change. Before `upgrade finalize`, the second time is not moved.

**Tests.** `TestCoveredTimeOfAnIdleClusterStopsWithoutItsRepository`, `TestEarliestCheckpointTimeFollowsAChangeOfRepositoryOrRecipients`.

**Remains.** On hundreds of nodes a restore from checkpoints was slow for a reason that has not been profiled.
