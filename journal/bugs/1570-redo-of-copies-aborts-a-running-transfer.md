# 1570: The redo of copied shards aborted a grant of a running transfer

**Effect.** An acknowledged transfer lacked one shard's part. The next cut was PARTIAL.

**Trigger.** Two nodes start from copied files and a third from an empty disk. The shards on those three await a redo, and the coordinator waited 4 s, or for a silent node, before it
scheduled that. Meanwhile their lost replicas are rebuilt on nodes without a copy marker, which can lead them and grant attempts.

**Cause.** The redo assumed that its shards had been silent for `txn.AbandonmentTimeout`. It aborted an intent whose attempt was still collecting votes. The
transaction coordinator then committed with the grant that it remembered.

**Fix.** The coordinator schedules the redo of each copied shard as soon as it knows the shard to be one, which silences all its replicas. The wait for
`txn.AbandonmentTimeout` follows. It is repeated while a node is silent, and by a new coordinator.

| Version | Failed runs of the action `copy-majority` |
|---|---|
| Before | 15 of 48 with three chosen seeds |
| With a second wait after the scheduling | 0 of those 48, but 3 of 120 seeds |
| Scheduled without the first wait | 1 of 400 seeds, which failed 14 of 14 times: a silent node of other shards delayed the scheduling |
| Scheduled beside a silent node | 0 of 500 seeds, and 0 of those 14 |

A replica could still be rebuilt, and serve, before the scheduling: for as long as a dead link kept the coordinator from reading one marker of its shard.
So a node with a marker reports no leadership of a shard, and the coordinator moves no shard without one. `status` counts those shards as unavailable.
In the action `copy-all-and-join`, a write was acknowledged before the scheduling in 40 of 100 seeds without this rule, and in none with it.
The wait remains for a move that was planned before the start of the copies, or from the report of a node's former process.

Reading that version showed two more faults. A node behind a dead link never reported its marker, so every redo waited; the coordinator now
asks again through another node. And the wait began before the redo was committed, with 1 s for that commit; it now begins once each leader has confirmed the redo.

**Tests.** The two actions above, `TestNodeWithACopyMarkerReportsNoLeadershipOfAShard`, `TestRedoDelayStartsOnceTheLeadersHaveTheRedo` and
`TestMarkerStateOfANodeBehindADeadLinkIsReadThroughARelay`. The table and the counts precede those last two changes.

**Found by** the whole-node simulation, in one of about 170 random runs.
