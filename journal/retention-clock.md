# The age of a transaction id

## Problem

A record was stamped with the coordinator's wall clock and reclaimed by its leader's. A step in a running process was detected against
the monotonic clock, but a process that *started* with a wrong clock trusted it. An id that is forgotten early is applied twice by a
resend. `TestWrongClockAtStartDoesNotReclaimIDs` shows it on the old code: the balance is 2 after one payment and its resend.

The same stamps had a second effect, which nobody had listed. After a restore of a snapshot older than the retention, the first pass
deleted all of its ids, just when clients replay their payments (`TestRestoredIDIsRetainedAndThenReclaimed`).

## Options (by reasoning; only the last was built)

| Option | Why not |
|---|---|
| Compare the clocks of the replicas | Nodes share their time source, and so its errors. |
| Reclaim only what this process has seen for a whole period | No format change, but a cluster that restarts daily never reclaims. |
| The shard's expiry clock | It follows a wall clock forward, on purpose. |
| Add the leader's elapsed time to a counter in the shard | A record written just before a step ages by the whole step at once. A margin of one step fails when the configured period shrinks. |
| **The same, with the next value announced in advance** | |

The header holds `now` and `next`. The state machine stamps a record with `next`. Once a leader's process has seen the pair for
`next - now` by its monotonic clock, it proposes to move `now` to `next`. The command names the value that it ends, so a duplicate or
a deposed leader's copy does nothing. Time as a follower counts, so a change of leader loses at most one step.

A restored shard's clock starts at zero, and holds records from other clocks. They are recognized by their generation, and count from
zero. The restore needed no change.

## Cost

Ids live longer than configured: by downtime, by a step for each restart, and by a whole period after a restore. A shard with records
logs one entry every 10 minutes, which also puts its header in the next incremental snapshot. The stamp is two bytes shorter for the
first weeks of a cluster, and the coordinator no longer takes a lock to read the time.
