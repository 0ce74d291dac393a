# Many nodes that lack CPU time

## Problem

On 48 shared 4-core VMs under the payment load, 12 of 32 snapshot attempts aborted. Each named a node that lost more than 1.2 cores to other tenants. One VM in fifteen lost two, so
400 have about 25 such nodes, and marking one slow after three aborts cannot keep up.

The four allowed CPU-bound flags were set in the first 30 s and stayed for six minutes, on nodes whose scheduler delay had fallen to 136 to 292 µs. A node with 1,057 µs got none.

## Changes

- A node with 2.5 times the delay of a CPU-bound node takes its flag.
- Whenever aborts lead to a slow mark or a search for late nodes, all starved nodes are marked for two minutes. Such a node is CPU-bound, still has 2.5 times the median delay, serves at most
  1.5 times the median rate, and has followers with at most half its delay. The last two conditions keep a hot shard, or an overload, from being passed around.

A longer hold window was no option: it has 80 ms, and a write may wait 100.

**The effect is not measured.** Both rules have only unit tests, and their thresholds come from two samples of the 48 nodes' delays.

## What remains

Two models reproduce what [400 servers](peak-on-400-servers.md) showed. Each is the test of a known issue.

**The first rule keeps leaderships moving,** because it bypasses the ten minutes for which a flag stays. If three of 48 nodes are delayed, and three others every 30 s, 174 to 198
of 1,440 leaderships move in each minute after the first. Without the rule they settle, but the flags stay on nodes that have recovered. If the same nodes stay delayed, they settle with it too.

**Aborts need many stalling nodes.** One node in 16 does not run for a fifth of the time, in stalls of one length. The table has the aborts among 100 attempts of the barrier alone, without marks.

| Stall, ms | 10 | 20 | 30 | 50 | 70 | 100 |
|---|---|---|---|---|---|---|
| 48 servers | 0 | 1 | 4 | 6 | 11 | 7 |
| 400 servers | 0 | 1 | 1 | 76 | 95 | 95 |

With stalls of 50 ms on 400 servers, the largest hold timeout lowered the aborts only from 15 to 6 of 20.
