# The unreleased work that followed 0.3.0

**Problem.** Two submissions after 7d3558d failed CI on intermittent tests (bugs 2070 and 2078). They mixed bug fixes with features and speed work, and 0.3.1 was to have only fixes.
Their separate commits were lost; only the resulting tree remained.

**Decision.** That tree is the commit f45df7fa, which was merged with the strategy `ours`. `git diff 7d3558d f45df7fa -- PATH` gives any part of it. Its cluster version 5, its
format changes and its fixtures are not those of 0.3.1, so a later release must give them another version.

| Taken | Not taken |
|---|---|
| The fixes of intermittent tests ([methods](intermittent-tests.md)) | The standby site, with its model, simulation and bugs 1550 to 1554 |
| Bugs 1560, 1561, 1570 and 1600, with their tests and two simulated actions | Datagrams, the replication fast path, evidence files, whole write sets and other speed work |
| The admission controller with its drain and its restored tests, and the removal of `txn`'s stall tracking | The detection of starved nodes; the claim's concurrent commit |
| The scrub of a checkpoint once it is live, and `restore --public-key` without `--repository` | The scrub of a restored parent, which a [gate](checks-after-a-restore.md) replaces; `key_count` of -1 |
| The warning of `import` and `revert` while they wait | The console's sizes and waits, the demo's second restore, `node fork --json`, the benchmarks and the shortened manual |

**Not taken yet, although they are fixes.** The window in `status` without the partial points of 0.2.1, and the further checks of the whole-node simulation.

**Faults that it listed** are among the README's known issues: two after a start from copies, the start of a flood, and machines that lose CPU time.
