# Restore

The problem: replace all shards at once, with clients connected, in the incident where some shards have no majority, at the
speed of the disks, and lose nothing if any machine dies on the way.

## A new generation of Raft groups

| Option | Why not |
|---|---|
| Replay the keys through Raft | Writes everything twice (log and engine), is not atomic, and needs the old majorities. Not built. |
| Switch each existing group through its own log | Needs a majority of every old shard, which is what the incident has lost. Not built. |
| **Stage new groups, and switch the topology** (chosen) | One update of the system group is the whole decision. The cost is disk space for both generations, and that a lost shard cannot be fenced. |

Every replica reads the repository itself. Staging on leaders only would read a third as much, but would send two thirds through
paced state transfers after the switch. All replicas of a shard start at the same Raft index without comparing data, so they
must stage identical contents: each checks the manifest's hash against the coordinator's.

## Decisions that a race or a measurement forced

- **Every node of the layout must finish staging.** Continuing with a majority was the first plan. But a node that is only slow
  could install its staged shard after the switch, over a live replica. So a node that stays away for 15 s fails the restore,
  and the next one leaves it out. At 400 nodes that repeats all the staging; removing the node from the layout would avoid it.
- **A node that leaves after staging is dropped from the layout at the switch.** Its id never returns, so it cannot install
  anything late, and the planner adds the missing replicas. Giving its place to its successor would gain nothing: that has no staged data either.
- **Nodes undo a failed restore by themselves.** If the coordinator sent "unfence", a shard that had no leader at that moment
  would stay fenced for good. The failed operation's id is therefore part of the topology, and whoever leads a shard unfences it.
- **The fence names the replaced generation.** The first version took it from the coordinator's topology. A frozen coordinator
  that woke after its successor's switch could then have fenced the new generation, which nothing would unfence. Found by
  reading; the freeze tests passed before the fix too.
- **The new generation exceeds the snapshot's,** not only the cluster's. A restored abort record bars all attempts up to its own
  generation, so in a younger cluster that transaction id could never have committed.
- **The safety snapshot follows the fence.** With the fence removed, `TestEveryAcknowledgedWriteIsInTheSafetySnapshotOrTheRestoredCluster`
  fails: an acknowledged key is in neither snapshot nor the cluster.
- **Another snapshot precedes the fence.** I had assumed that the safety snapshot is always a small increment. After a restore
  the generation has no base, so undoing a restore refused clients for a whole export. The extra snapshot then ran into the rule of one
  barrier a second, so the coordinator now waits that second before the fence.

| Time for which clients are refused; 3 nodes, 90 shards, 0.9 GB a copy | Recent snapshot exists | After a restore |
|---|---|---|
| Safety snapshot only (one run) | 249 ms | 1,860 and 2,788 ms |
| With a snapshot before the fence (three runs) | 1,255, 1,250, 1,278 ms | 241 to 268 ms (six restores) |
| And the wait (0.14 GB a copy, on the loaded machine) | 263, 257, 256 ms | not repeated |

About 220 ms of that is the time from the switch until every new shard has a leader.

One fault test failed under load for a reason outside restore: `status` counted a shard as fully replicated during a joint
configuration that still depended on a dead node, and the test then killed a second one. `status` was fixed; the test is unchanged.

## Speed

`go run ./benchmarks -gigabytes G '^restore/'`: 24-byte keys, 200-byte incompressible values, 1 GiB of `--memory`. The time is that
of the whole command, and the rate counts all replicas, which share one disk. The disk figure is one file of the same size, written
just before with direct I/O, four 4 MiB requests at a time, and a final sync. An earlier benchmark compared with one buffered writer,
which measured the page cache's allocation more than the disk, and gave ratios of up to 3.5.

Idle machine with 32 cores, commit f6c614c, 10 GB a copy, the repository on the same disk and in the page cache. Every run is listed.

| Replicas | Shards | Restore, MB/s | Disk, MB/s | Ratio | Peak RSS of a node, MiB |
|---|---|---|---|---|---|
| 3 | 90 | 911; 853; 651 | 1,341; 1,385; 804 | 0.68; 0.62; 0.81 | 295; 300; 295 |
| 3 | 1 | 798; 868 | 1,112; 981 | 0.72; 0.88 | 285; 279 |
| 1 | 1 | 575 | 1,765 | **0.33** | 336 |

The last row misses half of the disk, for a reason that was not isolated.

A shard used to be one stream: one goroutine reads and verifies, and one builds tables. Now a node with fewer shards than workers
divides each shard into slot ranges, whose files one ingestion installs. On 8-core VMs, alternately, with the repository in memory:

| MB/s (ratio to the disk) | One stream a shard | Slot ranges | And finished files leave the page cache (chosen) | Direct I/O instead |
|---|---|---|---|---|
| 5 GB, 1 replica, 1 shard | 113; 112 (0.03; 0.10) | 606; 664 (0.51; 0.62) | 900; 1,005 (0.77; 0.93) | 785 (0.47) |
| 4 GB, 3 replicas, 90 shards | | 724; 782; 773 (0.15; 0.38; 0.42) | 1,269; 1,150; 1,246 (0.68; 0.73; 0.98) | 1,204; 1,196 (0.45; 0.77) |

One stream had reached 391 MB/s on another VM. Evicting probably gains because the kernel reuses the same pages, and fresh ones are
expensive in a VM. Its price is that the first reads after a restore or a transfer go to the disk. The two-goroutine pipeline was not
measured against one; it is also what lets a cancelled restore leave a hung repository read behind.

Other shapes, on the 8-core VM with `dev` and `restore --replace`, three restores each:

| Nodes | Shards | Over all replicas | Whole restore | Clients refused | Note |
|---|---|---|---|---|---|
| 3 | 90 | 2.7 GB | 4.6 to 10.9 s | see above | `--memory 128MiB`; peak RSS 160 MB, including the load before |
| 60 | 1,800 | 0.3 GB | 4.1, 4.3, 5.8 s | 1.0, 2.1, 2.9 s | 60 processes share 8 cores |
| 3 | 4,096 | 0.1 GB | 14, 17, 34 s | 6.9, 7.3, 7.4 s | 45 times the design's replicas per node; nearly all of the refusal is after the switch |

The last restore of each three had 5,000 writes/s of live load.

## Reading once, and continuing

This replaces the choice above that every replica reads the repository, which read three times the data.

| Option | Why not |
|---|---|
| The reader pushes each chunk to the other replicas | The slowest of three paces all, and a restart of any of them repeats the read. Not built. |
| Stage one replica, and let Raft copy it after the switch | Clients would write to single copies. Not built. |
| **The others pull the shard once the reader has installed it** (chosen) | It costs a local scan, and the copy of the last shards overlaps nothing. So a node reads few shards at a time, in many slot ranges. |

It has a price where reading costs nothing. `go run ./benchmarks -gigabytes 3 '^restore/90'` on an idle machine with 32 cores, whose three nodes share one
disk, alternately; MB/s over all replicas, and the ratio to the disk:

| Commit | Repository | Runs | Peak RSS, MiB |
|---|---|---|---|
| 697fce8, every replica reads | Directory in the page cache | 1,340 (0.51); 1,717 (0.93); 1,871 (0.87) | 237 |
| f612588, one replica reads | The same | 995 (0.51); 1,388 (0.68); 1,447 (0.87) | 521 |
| f612588 | SeaweedFS on loopback | 1,008 (0.46); 1,480 (0.63); 1,222 (0.56) | 528 |

That missed 0.7 of the disk. Copies were limited to two for each source, although they carry two thirds of the bytes. With five, on a loaded machine, in
memory and with 1 GB, the rate went from 624, 653 and 649 MB/s to 687, 820 and 909.

Pulling also gives resumption for free: a repeated restore keeps the generation and the layout, and a replacement node pulls from a replica that has the
shard. In the test, the repetition after losing a node reads 0 bytes. Staged shards are kept only after a failure during staging, so their generation was
never live, and only for the same manifest hash.

The coordinator's timeouts for a staging node restarted with each term, and a restore once stayed in `STAGING` for 4 minutes. A stored wall time would let a
clock step fail a healthy restore, so the coordinator stores the silence that it has measured, and its successor adds to it.

## A cancellation holds

`restore cancel` during planning found the previous, failed restore and reported success. A counter of cancellations, read before planning, fails when the
start is resent to a new coordinator. So a start is stored by its request id before planning, and a cancellation marks it. Ctrl-C cancels by that id, which
works even if it overtakes the start.

## A lost shard that returns

It could not log a fence, and took writes after it had been copied. Fencing it when it elects a leader leaves a gap, so the topology now carries the
fence for such shards. A node can be behind on the topology, so the coordinator also tries the logged fence again after the copy, and repeats the copy if that succeeds.
