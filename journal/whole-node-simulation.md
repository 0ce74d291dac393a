# Simulating whole nodes

## Problem

The seeded simulator runs the deterministic cores, and replaces everything around them. It executed 3 to 7% of the three packages that had
received 40% of the last 18,000 lines. Most bugs of 0.2.1 were there, where two features meet, and each needed a test with real processes and
real timeouts.

## Options

| Option | Result |
|---|---|
| Turn more runtimes into deterministic cores | Runs replay exactly, but the wiring stays untested, and a bug in it is invisible. Not built. |
| More random faults on real processes | A recovery waits 30 s of real time, a clone 50 s, and a power loss needs root. |
| **`node.Run` under `testing/synctest`** (chosen) | The first run simulated 89 s of four nodes with faults in 3.2 s of one core. It does not replay exactly. |

The seeded simulator stays, because it replays and is much faster for each cut.

## Decisions

**The environment is a parameter.** `node.Environment` has the sockets, the file system, the repository driver, a seed and the metrics registry. The
transport chooses its read and write functions once for each connection, so production executes no further branch for a message. Counters stay
global, since nothing reads them back. The seed reaches only the election timeouts and the catalog's backoff. About 45 other uses of random
numbers are ids or jitter, and seeding them would not make a run replay, because the scheduler and `select` are random too.

**A wait for a mutex counts as idle.** synctest advances its clock only when every goroutine is durably blocked, and a wait for a mutex is not. Pebble and
the servers hold mutexes across syncs. Syncs that take no time would avoid that, but a power loss would then hardly ever meet an unsynced write.
The test binary therefore sets three flags of the runtime through `go:linkname`, which needs a linker flag and so a build tag. It finds them by name, and
fails if a later Go lacks one.

**The disk is not Pebble's `MemFS`.** By reading, that copies the whole file at each sync, has no change time, by which a node recognizes copied files, and
can keep both names of a renamed directory. This disk tears unsynced writes by sector, and orders changes of directories as a journal does. So it
does not find a sync of the wrong directory.

**A crash detaches the process.** Goroutines cannot be killed. The machine continues with a clone of the disk, while the old server loses its sockets and
its repository and shuts down on the old disk. Each seed has a process of its own, so a panic or a busy loop costs one seed.

**A round has its own keys.** A restore or a recovery makes "every acknowledged write is present" false. A round has at most one such event, and the checker
derives from it which writes must be present, must be absent or may be either. For a recovery that comes from its report, shard by shard. Package
`history` then checks the state as usual. The keys of earlier rounds must be exactly equal.

**Both sites share one record.** Clients send to the primary and to the standby all the time, so the round's ordinary checks cover whichever answers. A switchover
records no rewind, and so may lose nothing. A promotion is a rewind to the cut that it reports, from the standby's first answer on. Each action ends with
the first cluster as a primary without a standby, so later rounds need no second site. A permanent standby would also meet recoveries and rollbacks; that is not built.

**Small clusters send datagrams.** The threshold of 16 nodes is a field of the environment, which two thirds of the seeds set to 1. Datagrams then meet every
other action at no further cost.

## What it checks

| Promise | Check |
|---|---|
| P1, linearizability | All keys after each round; Porcupine on six registers |
| P2, P6, P7 | Every cut that is listed at the end of a round, against the interval in its manifest; the ledger in cuts, forks and read-only transactions |
| P3 | No FAILED attempt is listed, or keeps objects in the cluster's series |
| P4, P10 | Latency and replies on the other nodes while one falls silent during a snapshot |
| P5 | The keys after a restore under load; each acknowledged write is there or in the safety snapshot |
| P8, P9 | Snapshots complete with a node down; cuts are read and verified from the store alone, and a sample again after deletions |
| Ids | A resend gets the first outcome and changes nothing; a refused id is unused |
| PARTIAL | Only after a lost majority, and only if a balance or an id disagrees with the journal entries |
| Feed | Applied to one cut it gives the next, with one line for each transfer |
| Revert | Each bad key is reverted, and no later write is lost |
| Copies | A clone takes no write and stores no object; a fork stores no object |
| Standby | No site answers before a command promotes it, or after its successor has. Each of its own cuts equals the source cut that it names. Of a concurrent promotion and detach, exactly one succeeds. |
| Datagrams | They resume after faults, and their loss, damage, duplication or delay alone fails no transfer. |
| `--confirm-repair` | Later cuts are COMPLETE, through faults during the command. |
| Reading the past | `snapshot serve` gives the cut's keys; `@TIME` and `scheduled@TIME` select each cut; `PREFIXSCAN` keeps its bounds and shows whole transactions. |
| Liveness | The cluster is healthy within 3 minutes. `node accept-disk` is allowed only after a lost disk or a rollback of all. |

The 2 s of P3 are left to the seeded simulator. `TestEveryCheckCanFail` gives the checks of states a record with each defect.

## What it found

Over 700 runs with random actions, while 0.3 was being written:

| Find | Trigger | State |
|---|---|---|
| Pebble's table statistics reopened a damaged file in a busy loop, 3,444 times in 0.5 s. Such a loop stops the simulated clock. | A flipped bit, then a restart | Fixed: it waits 20 ms |
| A failed compaction of L0 was repeated in the same way. | The same | Fixed likewise |
| Both sides acknowledged writes after `shard recover`, whose fence went to a new series. | The cut-off side holds the incarnation | Fixed: the command refuses |
| A rolled-back disk served, because no absence was recorded for 12.5 s after a full restart. | A power loss of all, then a partition and a rollback | Fixed |
| No node served after a power loss, because none started to observe the incarnation. | One disk was lost before | Fixed |
| A read-only TXN returned half a transfer before `--accept-partial`, in 5 of 68 runs of one seed. | It was in flight when the shards were re-formed | Fixed: 0 of 80 |
| Two of five accepted copies were quarantined, and a shard lost its majority. | Copies from different instants, of which the others are admitted first | Fixed; one rerun of that seed passed |
| After a switchover, the former primary went back behind its final cut, to one that its successor had taken as a standby. 4 of 24 runs with faults. | The new primary's first cut is late | Fixed: 0 of 40 |
| A standby's own cut lacked keys that were due by its own clock, in 1 of about 150 runs. | The cut fell between the end of its first copy and the standby's fence | Fixed: the copy starts with that fence |
| An acknowledged transfer was half applied ([1570](bugs/1570-redo-of-copies-aborts-a-running-transfer.md)). | Two copied data directories and an empty one | Fixed in three steps: 0 of 500 |

## Fixed bugs that it finds again

`go test ./test/mutation -run WholeNode -whole-nodes` removes each fix, and runs up to 100 seeds with the actions that can reach it. Both of two runs
found all five. The times include the build, on four busy cores.

| Bug | Violation | Seconds |
|---|---|---|
| 19: a refused TXN was declined later | A refused id has an outcome | 29, 23 |
| 32: a cut-off majority kept serving | Not linearizable | 19, 24 |
| 33 and 34: old volumes were confirmed | Not linearizable | 46, 22 |
| 66: safety snapshots kept expired keys | A key after its time to live | 28, 32 |
| 602: a pause missed a cut-off majority | A write during the pause | 16, 10 |

The same command breaks eight parts of the standby, of datagrams, of `--confirm-repair` and of reading the past, and expects a failure of each.
A datagram that was lost for good failed no transfer in those runs, so that mutant shows only because its link never returns to datagrams.

It did not find bug 1 in 100 seeds. No action rolls back the replicas of a shard without the system group, which is the likely reason.

## Coverage

Statements executed by 100 seeds of three rounds, which took 8 s of one core each:

```sh
make simulate-nodes NODE_SEEDS=100 NODE_FLAGS='-seed 1000 -coverprofile cover.out -coverpkg ./internal/...'
```

| Packages | Statements | Executed |
|---|---|---|
| `cluster` and below | 4,346 | 89% |
| `backup/recovery` | 2,202 | 75% |
| `backup/snapshot` | 2,250 | 74% |
| `backup/restore` | 1,400 | 78% |
| `storage` and below | 3,821 | 81% |
| `server/frontend` | 2,504 | 64% |

No action uses TLS, signing, encryption, users or a change of repository. An upgrade starts from this build announcing version 3, not from 0.2.1.

## Wrong guesses

Each of these first looked like a bug of the product.

- `status` is still healthy 0.8 s after a disk was emptied. The operator now waits 3 s before it trusts the status.
- One lost disk was taken for a minority. A restore while one of three nodes is drained starts with two replicas, and warns of that.
- A cut was PARTIAL although the ledger was whole. The lost part only set and deleted a padding key, so the checksum was right and the checker blind.
- `TXNSTATUS` gave null for a declined id in one of 150 seeds (5050). A restore had switched, and the checker had not yet recorded that. Replies are now checked at the end of the round.
- Transfers were declined, and their ids unknown. Clients had reached the second site before `standby start`, when it was an empty primary.
- The feed had ids without transfers. The check of refused ids had committed them.
