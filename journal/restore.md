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

`go test ./test/restore -run '^$' -bench Restore -benchtime 1x -restore.bytes B -restore.nodes N -restore.shards S`: 24-byte
keys, 200-byte incompressible values, a directory repository on the same disk, 1 GiB of `--memory`. The time is that of the whole
command, and the rate counts all replicas. The disk figure is one buffered writer of the same number of bytes with a final sync,
just before the restore.

| Machine | One copy | Nodes | Shards | Restore, MB/s | Disk, MB/s | Ratio | Peak RSS of a node |
|---|---|---|---|---|---|---|---|
| 8-core VM | 10 GB | 1 | 90 | 575 | 341 | 1.7 | 181 MB |
| 8-core VM | 5 GB | 3 | 90 | 1,096 | 613 | 1.8 | 143 MB |
| 8-core VM | 5 GB | 1 | 1 | 391 | 1,282 | 0.3 | 79 MB |
| 32 cores, shared, load average 50 | 10 GB | 1 | 90 | 681, 1,140 | 219, 328 | 3.1, 3.5 | 354, 369 MB |

These are single runs on virtual disks whose bandwidth varied by a factor of four between runs, so the ratios are weak evidence.
Against the 2,030 MB/s that such a disk has shown for 1 GiB on a quiet day, the 90-shard rates are 28% to 56%. A 10 GB restore
with three replicas was not measured, for lack of disk space.

A shard is one stream: one goroutine reads and verifies, and one builds tables. So a node with a single shard **misses** half of
the disk's bandwidth, and it takes several shards per node to reach it. Splitting a shard between several table writers would fix
that, and was not built, because the design has 90 replicas per node. The two-goroutine pipeline was not measured against one; it is
also what lets a cancelled restore leave a hung repository read behind.

Other shapes, on the 8-core VM with `dev` and `restore --replace`, three restores each:

| Nodes | Shards | Over all replicas | Whole restore | Clients refused | Note |
|---|---|---|---|---|---|
| 3 | 90 | 2.7 GB | 4.6 to 10.9 s | see above | `--memory 128MiB`; peak RSS 160 MB, including the load before |
| 60 | 1,800 | 0.3 GB | 4.1, 4.3, 5.8 s | 1.0, 2.1, 2.9 s | 60 processes share 8 cores |
| 3 | 4,096 | 0.1 GB | 14, 17, 34 s | 6.9, 7.3, 7.4 s | 45 times the design's replicas per node; nearly all of the refusal is after the switch |

The last restore of each three had 5,000 writes/s of live load.
