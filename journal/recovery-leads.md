# Leads on repeated recoveries, copies and restores

A model tried these leads of earlier testers on real processes with one replica for each shard, unless noted.

| Lead | Result |
|---|---|
| A start from copies overwrites an unrepaired list | Not while cuts are marked (`TestSecondRecoveryKeepsTheUnrepairedTransactions`). A second recovery did, which led to bugs 840 to 842. |
| A start from copies after evidence has expired | Bug 845 |
| A start from copies during a restore | No wrong answer in seven combinations of instants. A redo also completes transactions on a fenced shard. Shards can stay unavailable (bug 847). |
| A recovery from a deposed leader while cuts are marked | Bug 846, on the in-process cluster |
| A cancelled restore during a pending redo | No fault in six runs under load, cancelled in three phases, before and after the redo was allowed to run. Each completed over 180 transactions, and none was partial or lost. |
| A completed restore during a pending redo | Bugs 843 and 844 |
| A list from before `upgrade finalize` sets no mark | Bug 932 |
| A report knows the loaded cuts of only the last recovery | Bug 952 |
| One copy is from before a cut that a recovery loaded, and the others are from after that recovery | No wrong answer in two runs, with a copy of a killed and of a paused node. The older copy was quarantined. |
| A shard is loaded from a cut with a higher fence epoch than the system group knows | Read, not run. Restores would fail until their id passes that epoch. A start from copies therefore skips 10 ids, well within the 1,000 of a re-formed system group. A cut of another instance can still have a higher epoch. |
