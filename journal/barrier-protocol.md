# The barrier's messages, blame and retries

## Problem

The design fixes the phases and invariants. It leaves open how the coordinator finds the members, how
an abort names the node at fault, and what protects a member from duplicates. Everything had to be a
deterministic state machine, so that the simulator runs the production logic.

## Decisions

**PREPARE is two rounds.** Discovery asks every node what it leads. A probe then tells each member which
shards and terms it must cut, along the tree that ACQUIRE will take.

| Option for discovery | Verdict |
|---|---|
| Flat, from the coordinator to every node | Rejected without a measurement: 1,000 more connections on one node. |
| One tree round, abort if incomplete | A dead relay, or one leadership transfer in flight, costs an attempt. |
| Tree rounds repeated for up to 1 s, with relays that have answered | Chosen. 10 of 10 snapshots took one attempt during 42 replica moves on 12 shards. A node killed in PREPARE cost no attempt: 0.6 s to COMPLETE. |

Repeated rounds first had a flaw on paper: the coordinator could use a member's report of round 1 while
the member remembered round 2. Sending the assignment in the probe removes the member's memory from the
argument. It also lets the coordinator drop a deposed leader's claim by its lower term; the design would
have aborted there. VALIDATE still catches a deposed leader whose successor was not heard.

The probe is timed. If it takes over 3/4 of the hold timeout four times, the attempt stops with no write
held. With 60 ms added to one node's packets, every abort was in PREPARE.

**A member has an incarnation number.** Without it, a member that restarts after confirming could be
walked through PREPARE, ACQUIRE and CUT again by duplicates, and would pin at a later instant than the
others. The model of the barrier treats a restart as a timer expiry and does not show this.

**Blame.** When a member is frozen, the first thing that the coordinator hears is the expired timers of all
the *other* members. So a relay gives up at 4/5 of the hold timeout and names its missing child, and a
collector that hears from none of several nodes in time names itself. Three aborts that name one node
move its leaderships away.

**Wrong guess: that rule finds a slow coordinator.** The simulator's always-slow-node scenario failed on 10
of the first 2,400 seeds. With only one other member, the slow coordinator blamed that member, its shards
moved to another node, and the same happened again for 20 attempts. The coordinator now also times the
PREPARE answers of nodes that lead nothing. No seed of 15,000 fails.

A cap of a third of the nodes came from watching 400 processes on an overloaded machine: every attempt
fails, the blame is random, and marks would otherwise pile all leaderships on the remaining nodes.

**Jitter is added after the one-second hold interval**, not hidden inside it. Otherwise early retries are
exactly 1 s apart and can lock on to a stall with the same period.

**The export is polled through the tree once a second.** The poll is the lease on the pin, the
retransmission of lost piece reports, and the detector of a restarted member, all in one message.

## Results

Five real processes under load, one fault at each of 6 member points or 7 coordinator points
(`go test ./test/snapshot -run FaultInEveryPhase -v`, on a shared machine at a load average near 200).
All 71 requests ended COMPLETE and passed the checker.

| Fault | Request to COMPLETE |
|---|---|
| kill of a leaf or relay | 0.6 to 3.0 s |
| kill of the coordinator, or of all nodes | 1.1 to 2.6 s |
| freeze or partition of any role for 2 s | 2.0 to 3.7 s |

With a leaf, a relay or the coordinator frozen for 2 s while the others held, the slowest write to another
node's shard took 36, 42 and 43 ms (`-run Straggler -max-write-delay 100ms` asserts the promise; the default
bound is looser, because `make test` runs on loaded machines). Nine more runs with that flag gave 35 to 42 ms.
One run beside the rest of the package, at a load average of 200 to 600, gave 107, 166 and 246 ms. I attribute that to
CPU starvation, and did not confirm it.

After 100 attempts that failed in five different phases, no pin was open and the repository had exactly its
earlier files (`-run LeakNothing -failed-attempts 100`).

## Slow marks in 0.3

After three aborts in a row that name the same member, it is marked slow: its leaderships move to other nodes, so it is no
longer a member. After any five delays in a row, the coordinator also pings all nodes for some seconds, and marks those that always take 20 ms more than twice the median.

| Cause of the mark | It ends |
|---|---|
| `repository`, `storage` | After 10 minutes. |
| A delay | Once the node answers pings in time, after 10 s at the earliest and 10 minutes at the latest. The 10 s triple each time that a node with timely pings is soon named again. |

The oldest mark ends at once if more than a third of the nodes would be marked, or a shard would have no unmarked replica that can lead.
In an [overload](../docs/storage.md#overload), a member whose followers are saturated is marked only if it always answers late, or alone causes nine aborts in a minute.
