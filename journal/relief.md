# Relief of a slow node

## Problem

No version carried 500,000 transfers a second on 400 servers. About ten machines collapsed and the others kept up: two that had lost half of their
CPU time to other tenants, the leader of the hot account, and their neighbours. A collapsed node received dozens of commands for each commit, because its refusals brought resends.
3.5% of all machine-seconds lost 40% or more of their CPU time. Such a machine did so again a second later in 79% of cases, and a minute later in 36%, so there is time to act.

`benchmarks/slowmachines` reproduces this on seven cores. With one of 18 nodes at 78% stolen, 0.3.1 failed up to 3% of all requests. 11% of transfers touch that node, and shared
connections and its intents spread the delay to the others. Three mechanisms moved leaderships, and each missed it:

| Mechanism | Why it missed |
|---|---|
| Slow marks | They took three aborted snapshot attempts, which came after 10 s or never, and ended with the node still slow. |
| The [CPU-bound flag](leaders-by-load.md) | It needed 1,000 served operations a second, which a collapsed node does not have. |
| [Placement by load](placement-by-load.md) | It looks for high CPU use, and the slow node has the lowest. |

A fourth rule moved leaderships after three syncs of 300 ms. One disk with syncs of 100 ms stayed below it, and raised the median of a cluster from 6 to 140 ms.

## Options

These were prototypes on 0.3.1, with one node at 75%, one run each. The control had a p99 of 70 ms.

| Change | Failed | p99, ms |
|---|---|---|
| None | 0.4 to 1.2% | 9,085 or failed |
| **The slow leader passes all leaderships on** | 0 | 117 to 127 |
| It keeps a quarter, in proportion to its capacity | 0 | 536 |
| The coordinator marks it at the first abort | 0 | 2,261 |
| Refuse at once if a window is full | 0.35% | 8,724 |
| Twelve followers for each node | 0.91% | failed |
| CPU-bound from 300 operations a second | 1.45% | failed |
| Clients back off from 500 ms | 1.48% | failed |
| Queue for 1 s instead of refusing | 1.93% | failed |

The winning prototype compared how long batches waited for each node. It saw neither disks nor outbound queues, failed 11% of requests with two slow replicas in one set,
and moved 250 to 520 leaderships a run on a saturated host.

## Design

Each node computes one number, its delay, and appends it to its Raft batches. The slow node decides, because it alone can hand over without losing its proposals in flight.

| Part of the delay | Why |
|---|---|
| Its share of a round trip | A round trip is the sum of two nodes' parts. With the peer's best round trip to a third node, the parts can be separated, so the fast node of a set with two slow ones is not slow itself. |
| One sync | A leader applies only what its own disk has synced. |
| The lateness of its ticks | A starved node read no batch for over a second, so it had no round trips. |

Each part is the median of five ticks, which a single pause cannot raise. A node judges itself by that, but reports a decaying maximum. So a problem that all nodes share is in the
reports before any node acts on it.

Placement never stores who stands in for a slow node, so it has nothing to undo. It only gives that node no further load.
A mark remains for a member that three attempts in a row name, because relief cannot see a failing upload or a slow pin. Its pings and its search are gone.

## What each change gained

Single runs of 25 to 50 s at 3,500 transfers a second, on eight cores of a machine that also ran other work. The controls had a p99 of 82 to 94 ms.

| Step | Case | Before | After |
|---|---|---|---|
| Round trips and syncs | One node at 78% | 186 failed, p99 7,401 ms, at 4,000 a second | None failed, 230 ms. The decision took 1.45 s. |
| Late ticks | The same | 230 ms | 141 ms, and 0.6 s |
| Arrival times must confirm a round trip, or it must last eight ticks | Three nodes at 75%, two of them in one set | 1,268 to 3,721 failed | None failed, 2,808 ms |
| One batch in 30 ms to a slow follower | Two replicas of one set at 78% | 7,774 failed in 25 s | None failed, 772 ms |

At c5a2e5be, before the last step:

| Case | Failed | p99, ms | Relative to its control | Target of twice the control |
|---|---|---|---|---|
| `one` | 0 | 180 | 1.9 | Met |
| `three` | 0 | 364 | 3.9, against the control of `one` | Missed |
| `disk`, 25 s | 0 | 219 | 2.7 | Missed |
| `hot`, 25 s | 0 | 91 | 1.1 | Met |

The last two runs began their limits up to a second before the measured period, so they lack part of the onset. The benchmark now includes it.

`three` misses because each onset delays transfers by up to 1.6 s: those that the starved node has accepted wait for it, and others wait behind them. In `disk`, two seconds had
a p99 of 300 ms, and the others 56 to 129 ms. The control peaks in the same two seconds, at 112 ms. I did not find the cause.

The final rule, with batches every 15 to 30 ms, had one run of `pair`, on a host that other work saturated meanwhile. It failed 61 requests, and seven other nodes became slow for a while.

On 48 cloud machines, 31680bb6 failed no transfer at 2,000 a second for each, with two machines slowed on purpose. 19 servers passed on 700 leaderships in 136 s. Many of those episodes had just reached 20 ms, and ended
after the minimum of 5 s. A mild delay must therefore now last six ticks. That change has not been measured there.

## What failed

- **The subtraction alone blamed the fast node.** Two starved nodes hardly exchange a batch, so their round trip stayed at its last good value. The third looked slow, refused their shards, and the set collapsed for 12 s.
- **Ignoring slow peers made the last node look perfect.** Under an equal overload, two nodes that had become slow by chance never got a shard back. It now falls back to arrival times.
- **Recovery needed 5 s without any bad tick,** which a noisy machine never has, and a delay below 10 ms, which a slower disk never has. Good and bad ticks now cancel, and the node is compared with its own lowest delay.
- **Steps of 300 ms came before their feedback.** A hot shard left a node that its neighbours' departure had already relieved, and overloaded the next one.
- **A slow node was no successor at all.** [A slow leader then kept everything](bugs/3021-recovering-peers-relieved-nobody.md) beside two peers that were fast again.
- **Load on a test machine moved leaders** a few times in eight minutes of real-process tests, and failed one that had aimed a fault at a leader. Such tests now keep their leaders.

## Not built

- A follower that takes the leadership by force would decide sooner, but ends the leader's proposals as `UNKNOWN`, and would depose a node for one pause.
- A saturated node still starts work that has timed out. Its peers' requests carry no age.
- Two replicas with slow outbound links move nothing, because every commit waits for one of them anyway.
