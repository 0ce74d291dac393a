# The promise check of the 0.2 release

## Problem

After the [previous check](promise-check-combinations.md), the linear commit, admission, catch-up, elections, expiry in cuts and rollback
witnesses changed. That check had covered 484 of its 592 pairs of faults and activities, had no bound on late expiry, never saturated a node,
and skipped the cuts made during a restore. This one was again written by a model that wrote none of the product's code.

## Additions

| Question | Choice | Why not the alternative |
|---|---|---|
| Has a cut an overdue key? | `-check-overdue-keys` runs no command that can use a due key, and asserts the 200 ms. On 2823af6 it finds 21 violations in 29 s. | A scan may keep such a key in a cut, and on a slow shard one nearly always runs. |
| Does a cut lack a live key? | Clients extend a TTL at about its end. No cut may lack a key that a later read, cut or the final state has. | Reads alone do not show an extension that is in flight at the cut. |
| Is a refused transaction ever applied? | With `-heavy-load`, 32 connections pipeline 500 transactions each to one node, and one shard stays hot. | It needs too much CPU for the default run. |
| Recovery points during a restore | The last three are compared with the writes and the safety snapshot. | Reads of that period may be of the restored data. |
| New faults | `lose-witness` (the node must wait for `node accept-disk`), `slow-syncs`, `stutter-two`, `congested-link` | |
| All pairs | Both activities are drawn without replacement, so nine injections of a fault cover its 17. | A random second activity needs twice as many. |

The transition `dbsize` compares `DBSIZE` with a scan.

## Runs

All ran on one machine with 3 to 20 servers, whose disks were in memory (with `-isolate`, as ext4 images). Its load average was mostly 100 to 700 on 32 cores.

| Commits | Runs | Failed | Requests | Faults | Cuts checked | Restores (complete) | Shard recoveries | Forks | Pairs of 833 |
|---|---|---|---|---|---|---|---|---|---|
| 5aa849b to adce54d | 19 | 1 | 48.9 M | 337 | 2,042 | 24 (15) | 9 | 3 | 491 |
| 2020797, 590851c | 18 | 1 | 48.5 M | 445 | 3,011 | 25 (15) | 9 | 3 | 786 |
| 373704a | 25 | 1 | 49.4 M | 520 | 3,358 | 34 (23) | 10 | 4 | 833 |
| efdf6fe | 2 | 0 | 2.1 M | 22 | 116 | 2 (1) | 1 | 0 | 42 |
| a98de6b | 11 | 1 | 20.7 M | 123 | 649 | 13 (12) | 3 | 1 | 156 |
| 835775b | 4 | 0 | 0.7 M | 16 | 79 | 3 (3) | 0 | 2 | 19 |

The table omits four runs of new checks against older binaries, and one that reproduced the last failure below. Five runs on a98de6b and one on
835775b had 16 or more nodes, and one on each upgraded from 0.1.

On 373704a, 19 runs with `-isolate -heavy-load` crossed the 49 faults with the 17 activities: four with 16 nodes, and three with `-secure`. The others were two
upgrades from 0.1, three runs of `TestPromisesHoldForClients` and the delay probe. Each incomplete restore there was cancelled or lost a node, and left the old
contents. No search for an order timed out. In all, 34 cuts expired before their dump.

While the machine was nearly idle, the delay probe passed 120 trials at 15,000 writes/s. Its slowest write took 49 ms and its slowest read 20 ms, although only
four trials are known to have stalled a barrier. Four kills stopped no shard for over 120 ms, and two freezes stopped some for 920 and 933 ms.

## Failures

| Commit | Failure | Cause | Result |
|---|---|---|---|
| 823305c | With `-secure -isolate`, a removed node did not join again. | The check reused the certificate that `node remove` had revoked. | It now issues another. The record was checked up to its newest point. |
| 2020797 | A snapshot had writes that were sent 67 ms after its `cut_time`, so `@TIME` could restore later data. | The coordinator read the wall and the monotonic clock 127 ms apart. That attempt's phases and wall times differed by so much, and those of 37 others by at most 1 ms. | Fixed in 07b6849. |
| 373704a | The pipeline `SET k 6 PX 5`, `TXN b INCRBY k 1 IFGE o 0`, `TXN c INCRBY k -2`, `GET k` can return 1. | Increments overlap because they commute, but they do not commute with expiry: c took effect, then the expiry, then b. | Fixed in a98de6b. |
| a98de6b | A cluster started from copies of its disks, served, and lost all unsynced data 4 s later. All five nodes then quarantined their state. | The nodes did not sync the copied files. No earlier fork had drawn such a fault. `-isolate -faults power-loss-all -transitions fork` reproduces it in 32 s. | Fixed in 835775b, where that command passes. |

The reordering needs no fault, and 0.1 has it too. Freezing the shard of `o`, or holding an intent on it, did not reproduce it. Sixteen connections with
TTLs of 1 to 15 ms did, in 4% of their pipelines, and in none of 52,000 after the fix. A new client now pipelines such increments. It finds the
fault in 373704a with 16 nodes, but did not with four.

One of those runs on 373704a also had a search for an order of writes and cuts that timed out, even after 200 s. Its 36 operations had five unknown outcomes.
With the clients' reads added as constraints, the search found an order in 0.35 s. The checker does not yet try that itself, so such a history fails a run.

## Changed tests

Every test that changed since 2823af6 was compared with its predecessor. Two replacements were weaker, and got further tests: that of a paced upload allowed a
burst and had no cancellation (7097eea), and none showed that a stalled shard leaves other transactions admitted (ba15f91). The load generator's exponential
backoff (e334b8a) changes no assertion, but the fault suite now resends about 7 times in the first second of an outage instead of 24. The clients of this check do not back off.

Not checked: every fault with every transition (each draws one fault, which is how the unsynced copy stayed hidden), separate machines, real disks, large shards, retention over real months, a copy that runs beside its original, and whether the hot
shard did move leaderships.
