# Bug 133: checks were loosened after failures

**Found by** an independent model that read the documents and the history.

| Exemption, and the commit that added it | Now |
|---|---|
| A snapshot did not count as a finished read (3f42670) | Removed with bug 11. Writes, reads and cuts share one history. |
| The demo repeated a failed snapshot request (7a5ddaa) | Removed with bug 75. It still sizes its load to the machine. |
| A `SCAN` of one node was unchecked after an election (de6fc4c) | Removed. The fault suite still repeats its read of an idle cluster if a leader moves (f4ddfec). |
| `snapshot scrub` exited with 0 over known damage (63855ae) | It exits with 1, and three tests require that. |
| No fault entered the undetected window of a rollback | The black-box check has `volume-rollback-without-witnesses`. |
| Overdue keys were checked only without scans (adce54d) | The scans stay. Commands on due keys are still left out, which is the promise's stated limit. |
| A restart test starts all nodes before each power loss (e462a1e) | Stays. `TestLimitMajorityWaitsAfterCrashesAtDifferentTimes` has the former order of kills, and [bug 97](097-intact-majority-waits.md) the proof that no rule can serve then. |
| The load generator backs off for up to 1 s (e334b8a) | Stays, because docs/clients.md asks that backoff of all clients that share a cluster. The collapse that it hid is [bug 71](071-collapse-after-burst.md), whose tests model such clients. |
| Transactions that `shard recover` lost are excused (b2652e4) | No partial transaction is excused. One that is lost as a whole after `complete_until` still is, with the reads before the report; the journal of bug 53 shows why no fix can keep it. |
| A restore test waited for a member that leads (0ff0d3b) | Removed with bug 76. |
| `cut_time` may be 1 s off under a wrong clock (36a5741) | Stays, because the promise gives that time by the coordinator's clock. An error of half a year is now accepted only in a run with a wrong clock. |
| The demo repeats `DBSIZE` (b54caf8) | Stays, because no sum over nodes is promised. A new test checks each node's count while leaders move (bug 135). |
