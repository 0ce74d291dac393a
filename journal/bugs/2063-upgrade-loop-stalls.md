# 2063: the documented upgrade stalled

**Found by** independent models that tested upgrades and followed the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With cuts that 0.2.1 had marked, the loop waited for ever once an upgraded node coordinated. | The mark cleared `is_healthy` at any cluster version. | It does so from version 4 on. | health `TestMarkedCutsNeedARepairOnlyAfterUpgradeFinalize` |
| Just after a start from copies, the first upgraded node took its peers for rolled back. | 0.2.1 sets `IsRestored` until all nodes have been up for 30 s, and 0.3 read that as "behind". | A node whose own record is current asks `rollback.get_origin`, as 0.2.1 does. Any answer but "intact" keeps it waiting. | identity `TestConfirmedCopyOfRelease021IsAnIntactWitness` |
| apt refused the rollback. | The loop lacked `--allow-downgrades`. | docs/deployment.md has it. | None |

**Rejected.** Reporting a marked cut as COMPLETE before `upgrade finalize` would let `snapshot create` exit with 0, but would break P7.
The manual says how to start the loop without that command.
