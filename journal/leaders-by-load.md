# Leaderships by load

[Placement by load](placement-by-load.md) has since replaced the flag for hot shards, and [relief](relief.md) the one for nodes.

## Problem

A transfer visits 2.25 leaders on average, so one slow node among 200 delays over 1% of all transfers. The balancer gave every node the same
number of slots. Two kinds of node were slow under the payment load, on 4-core cloud VMs:

| Node | Against a typical one |
|---|---|
| The leader of the hot account | 19,000 packets a second against 9,500 |
| A machine with a slower or a shared processor | A third more CPU time for the same work. An entry had a p99 of 76 ms against 10. |

## Options

| Option | Outcome |
|---|---|
| Move replicas away | Rejected. It copies hundreds of gigabytes on a signal that can last a minute. |
| Weigh each shard by its measured rate | Not built. Rates fluctuate, and every change redirects clients. |
| Keep the weights in the coordinator's memory | Built first. A new coordinator would undo them and then redo them. |
| **Two flags in the topology, with hysteresis** | Kept |

A *hot* shard counts as one and a half nodes' shares, so its leader keeps almost nothing else. On a *CPU-bound* node every shard counts twice, so it
leads about 18 instead of 30. A flag is set after 5 s and cleared after 10 minutes, because relief hides the reason for it.

The signal for a node is the time for which its runnable goroutines wait. CPU use does not show time that the host gives to others, and commit
latency also rises on the peers of a slow node, and with distance.

## Figures

100 servers, one cluster, one run each. The first had only the flag for shards.

| | Hot leader's packets/s | Slowest machine: shards led; mean and p99 of an entry, ms | Barrier-window p99 | Floor |
|---|---|---|---|---|
| Hot shard only | 15,400 | 28; 22.7 and 176 | 113 | 69 |
| Both flags | 15,400 | 19; 11.0 and 29 | 84 | 65 |

Another machine that lost 0.9 cores in the first run lost only 0.4 in the second, so not all of that gain is the flag's. The flag for shards was not
measured by itself. It lowered the hot leader's packets from 19,900, averaged over a run in which it was set after some seconds.

## What went wrong

- **The followers pay.** Leaderships can go only to the two nodes that have the replicas, which then lead 45 shards and follow the hot one too. On 42 servers
  all three happened to lose CPU time to other tenants, and an entry took 24 ms on one of them. The ratio to the floor was 1.9. Moving the hot shard to three
  idle nodes with `shard move` separates those loads, and the runs above did so. The cluster does not do it by itself.
- **Samples of one second marked 20 of 100 nodes**, probably for bursts of background work, and two seconds of that run had a p99 of 215 ms. The delay is now
  averaged over 10 s, and only the slowest node in 20 can be marked at a time.
- **A relieved node fell below the rate for replication rounds,** and sent more batches than its faster peers. That rate is now 1,000 a second.
- **A hand-over aborted a snapshot attempt.** It had begun just before PREPARE, which stops only new ones. A member now leaves such a shard out of its report,
  and the coordinator asks again.
- **A hand-over still delays a few transfers by a resend timeout.** Draining and undraining three of 18 local nodes delayed 5 of 204,000 by 260 to 300 ms, and
  the replies behind them. I did not find the lost message.
