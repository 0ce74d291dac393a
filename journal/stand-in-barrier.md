# A barrier in which followers stand in

## Problem

Release 0.3.1 cut only when every leader had confirmed within about 60 ms. On 400 cloud VMs at 300,000 transfers a second, 1 of 17 attempts completed, and none at the peak
([payments-on-400-servers.md](payments-on-400-servers.md)). The store was not the cause: the barrier's datagrams alone, sent by a separate process, made the deadline in 0 of 39 rounds.
They made it in 34 of 38 when any two servers of each replica set were enough and each had two relays.

## Options

Successes in 200 attempts, on 400 simulated servers with prototypes of each rule:

| Stalling nodes; stalled share; stall | Every leader | Quorums chosen by speed in PREPARE | Marks from the followers' logs | Stand-ins | Stand-ins without the grace period |
|---|---|---|---|---|---|
| 25; 20%; 50 ms | 29 | 122 | 178 | **191** | 100 |
| 25; 20%; 100 ms | 1 | 125 | 180 | **190** | 121 |
| 50; 50%; 70 ms | 0 | 108 | 163 | **167** | 24 |

- **Marks from the followers' logs** withhold acknowledgements, and take the highest last index of a quorum. They need no gate and survive an election, but the cut is not an instant: it has writes that were
  in flight, so a client can write shard B after the cut and then read shard A without a write that the cut has. Waiting for the leader's last index would block reads. Rejected.
- **Fastest quorums** have the same fault, and abort more.
- **Stand-ins** keep the leader's applied state as the mark. Followers only replace its *confirmation*: their tagged batches make it pin before it commits or answers anything. Chosen.

The prototype completed 48 of 48 attempts on 36 processes of which five were always stopped for 50 to 100 ms, against 0 of 83. On 48 loaded VMs it completed 66 of 77, against 8 of 31.
Two stalled replicas of one shard still abort an attempt, so each node must keep few peers: with random placement the second row falls from 95% to 72%.

## What differs from the prototype

**A restarted follower.** It has lost its tag, so its confirmation must not count if the leader has heard it since.

| Option | Verdict |
|---|---|
| A random incarnation in every batch; the leader keeps the last one | The prototype. A delayed batch of the old process resets it. |
| The leader keeps all that it has heard since PREPARE | Unsafe, as the model showed: PREPARE can reach a stalled leader after the cut. |
| The log sequence that every batch already has | Chosen. It only grows, and a process raises it before it sends any item. The follower confirms with its sequence, and the leader reports the highest that it saw before its pin. No byte is added to a batch. |

**PREPARE waits for one report of every leader.** The prototype took the voters from any replica, and started without a stalled leader. But VALIDATE waits for that leader anyway, and a dead one then
cost a hold and an abort. The wait also gives every leader's clock offset and hold budget, and the reports are a third as large. It adds the longest stall to PREPARE.

**The window's end travels in the coordinator's monotonic time.** Each probe tells a member its offset, estimated from its own answers, so the error only shortens a hold. The member keeps the offset
across attempts, because a tag can overtake the probe. The same offset caps a late leader's cut clock. The prototype used the coordinator's wall clock for that, which is wrong by hours in the simulator.

**A member that hears of the hold after the window still holds for the 10 ms of grace.** The first rule made it abort. That would abort on exactly the stalls of 80 ms or more, because the queued "holding" tags precede the "cut" tags.
The model shows the price: each such node in a transfer's path can add 10 ms to the window. Allowing the grace only after a stall of the process itself was considered and not built: a stalled tunnel or interrupt thread gives the same burst.

**Two relays, in both directions.** Sending confirmations directly gives the coordinator a packet from every node, and fails on a dead link. A relay batches responses for 4 ms, or for 1 ms once three quarters have arrived. The delays are untuned.

**A node without leaderships has no hold timer.** Otherwise a slow node would still abort attempts after it has passed its leaderships on.

**The budget charges the time held,** at most the time until CUT plus the grace. Charging the whole window would allow one attempt a second, and charging a stalled member's whole hold would let one of 400 delay nearly every next attempt.

**Both pins are taken at the hold.** Only EXPORT says whether a shard needs a base, and a tag can arrive before any assignment. Each pin takes constant time, and EXPORT closes the other.

**A tagged batch waits at most 45 ms for the pin.** A stuck member would otherwise stop its node's replication, and so its reads. The pin then fails.

## Clusters of version 5

| Option | Verdict |
|---|---|
| Keep the former coordinator and member | About 1,100 lines of a second protocol |
| Translate the messages | Chosen, in 290 lines. A report without voters is covered only by its leader, which is the former rule. |

The new coordinator addresses such a cluster without relays, apart from detours around dead links. A new member still relays for a coordinator of 0.3.1.

## Mistakes

- CUT first left as soon as every shard was covered, so the third leader of a healthy cluster was always late. A tester pipelined a `GET` and a `SET` in one slot, whose views cannot be repeated, and 38 of 64 attempts
  failed without any fault, against 0 of 26 on 0.3.1. The coordinator now waits 2 ms more for the remaining leaders, and a node that has kept such a view asks to be awaited.
  On 48 VMs the same cause gave 29 of 32 aborts, most often on the busiest server. Requiring such a node's confirmation would bring the former barrier back for it, so CUT waits for it for five eighths of the hold, and then relies on its followers.
- The simulator described its cluster without a version, so its first 3,600 passing seeds all ran the legacy translation. A mutant that sent no tags survived, which showed it.
- The first version blamed a member whose hold timer had fired when the coordinator's links were the slow ones. The simulator's always-slow node failed on 10 of its first 2,116 seeds, because the wrong node lost its leaderships.
  The coordinator now names itself if no node has answered it in time.
- The cut clock first subtracted a lateness from a later reading of the time, so a stall between the two moved it past the cut. A review against the model found that. It now gets an instant.

## The question for separate machines

One machine has too few late leaders under real load. So, before 500 machines depend on it: **on 48 servers at 2,000 transfers a second each, with two slow ones, do the changes above raise the share of complete attempts from 64% to 90%?**

They do. One run each, with 30 checked snapshots for each load:

| Build | Transfers/s for each server | Attempts that completed | Request to COMPLETE, median | Aborts for a read that could not be repeated |
|---|---|---|---|---|
| Stand-ins and hand-overs | 2,000, two slow servers | 30 of 47 | 3.1 s | 16 |
| With the wait for such leaders, reads matched by key, and retries after 50 ms | The same | 30 of 32 | 0.87 s | 2 |
| The same | 1,250 | 30 of 31 | 0.55 s | 1 |

The second run had four S3 servers in place of two, so the times do not compare. All three remaining aborts had waited for 25 to 32 ms, which was the limit with a short hold timeout.
An attempt with an awaited leader therefore now takes the longest timeout, and waits for 50 ms.

## A thousand processes on one machine

`BenchmarkScale` with 1,000 nodes, 16,384 shards and 500 writes a second on 32 cores is a case in which *every* node is late. Release 0.2 completed 49 of 50 first attempts there. The target was 95%, and it is missed.
One run for each row:

| Build | Result | Cause |
|---|---|---|
| Stand-ins and hand-overs | `init` failed, in two runs | Each coordinator was busy, so it counted as slow and passed its role on, in a circle |
| The coordinator keeps its role for two minutes | No attempt completed | PREPARE repeated the full discovery through detours, which multiplied the reports. The coordinator spent 24% of its time receiving and decoding, and about half collecting garbage. |
| Discovery is throttled, and decoding is cheaper | About 1 of 33 attempts completed | Mostly timeouts in ACQUIRE |
| The same, without announcing tags in otherwise empty batches | No gain, so it was reverted | |

By my estimate a hold now takes 14,000 messages against 3,000, and all of them share 32 cores within one window. Separate machines each send their own share.
A review found that the throttled discovery never asked a leader that a move had just created, so such an attempt timed out. After half of the timeout, a round asks every node again. That was not measured here.
Release 0.3.1 has no valid run of this case. The next step is to count the messages by kind.

## Cost without snapshots

Six nodes with 180 shards on six cores and a tmpfs, in a closed loop, five alternating runs of 8 s each. Thousands a second:

| | 0.3.1 | 0.4 |
|---|---|---|
| `GET`s | 1,088; 675; 843; 900; 808 | 1,251; 719; 1,157; 1,161; 748 |
| Payment transfers | 40.7; 30.7; 32.3; 49.4; 32.7 | 44.1; 30.4; 45.3; 44.2; 28.5 |

The host withheld up to 30 CPU seconds from a run, more often from those of 0.3.1, and the rates follow that. So these runs show no large loss, and can show neither a gain nor a loss of a few percent.

## Open

- A leader whose *input* lags by 70 ms or more, without a pause, holds only for the grace period, and CUT reaches it as long after ACQUIRE as the coordinator took. So it aborts any attempt whose ACQUIRE takes over 10 ms, until its leaderships leave.
  A longer hold would break the window.
- Tags alone make a small cluster's cut almost consistent, because they spread within milliseconds. The simulator found no violation in 40 seeds when the gate opened right after the pin, so the package's own tests kill that mutant.
