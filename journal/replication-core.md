# One deterministic core for all Raft groups

## Problem

The customer's servers have 90 replicas and only 125 writes/s per shard, so syncs and packets must be
shared between groups. The same logic has to run in a seeded simulator.

## Options

| Option | Verdict |
|---|---|
| `raft.Node` per group, a goroutine each | Not built. Goroutines and `crypto/rand` election timeouts make a seed unrepeatable. |
| A worker pool over `RawNode`s | Not built. With many commands per entry, Raft's cost is per entry (6.8 µs for three replicas in the project's baseline figures), so one thread has ample room, and a pool splits the per-peer batches. |
| Production code under `testing/synctest` | Gives a simulated clock, but not a repeatable order. Used only for the apply gate. |
| One state machine (`Core`) with an `Environment` for I/O | Chosen. `Host` and the simulator are two environments. |

`Host` has no goroutine for the core. The goroutine that has an input (a peer's reader, the log writer,
the timer) runs it under a mutex, which saves two hand-offs per write.

## raft v3.6.0 rather than v3.7.0

v3.6.0 is 1.8 to 2.7 times cheaper per proposal. v3.7.0 fixes ReadIndex context reuse, but we do not
call ReadIndex: a read needs no index here, and must not wait for apply during a barrier. The quorum
check is a numbered round of our own with the term in the reply (`confirmations.go`). A node leads a term
in one process only, so a round is never reused. The mutation test shows that the simulator reports a
stale read without it.

## Things that Raft does not provide, and how they are done

- **Quiescence.** Followers are never ticked. Elections are started by node liveness and the core's own
  seeded timers, which is also what makes runs repeatable.
- **Commit notices.** Raft sends an empty append after every commit and gets a response, which doubles the
  messages of a lone write. They are dropped unless they answer a heartbeat or a rejection.
- **Old entries.** `raft.Storage.Entries` is synchronous, and a restarted follower can need 100,000 small
  entries. A miss returns `ErrCompacted`, `Snapshot` is always "temporarily unavailable" so that Raft sends
  nothing, and the entries are fetched in the background. State transfers are started by the core from the
  follower's progress.
- **Outdated disks.** Comparing a plain counter at start-up misses a disk that has since written past the
  value that a then-unreachable peer saw. Each run therefore skips its sequence ahead to the wall clock and
  records the gap; lost frames fall into a gap for the next 64 restarts.

## What the simulator found in the first version

The first 200 seeds had no safety violation and five groups stuck for good.

1. **No state transfer from a new leader** (5 of 200 seeds). I required the sent state to be of the
   leader's term. A leader whose only live follower needs the transfer cannot commit an entry of its term,
   so it waited forever. An earlier term is safe; only a later one is not.
2. **A removed replica erased too early** (2 of 5,000). The commit index is not synced by itself. Both
   survivors of a move had the removal entry but not its commit, so they still counted four voters; the old
   replica was erased and the leader died, leaving two of four. I had assumed that "committed" was enough.
   The leader now commits one more entry, which carries the commit index to a quorum's disks, before it
   reports the membership as settled.
3. **A lost last heartbeat** (2 of 30,000). The follower of an idle group never learned the final commit
   index. The 5 s leader query now carries the follower's commit index.

## A million seeds

The first million (commit e7bbd21, 114 cores for four minutes) had six failures. Two were one real safety bug, a leader
elected before its own term was synced, which 30,000 seeds had not reached and no real-process test ever did; see
[leader-with-an-unsynced-term.md](leader-with-an-unsynced-term.md). It also falsified my claim above that a node leads a term
in one process only, on which the quorum check relies; the fix makes the claim true. Four were wrong checks: two rolled back a
disk that had not changed, and two counted a recovery bound from before a slowed sync had ended.

A second million, with new seeds (2,000,000 to 2,999,999, commit 1176aca), had no failure.

## A slow disk under a leader

The independent check capped a leader's disk at about one sync a second. That is below the 2 s stall timeout, so it kept its
shards, and they answered no write within 300 ms for 15 s although both followers were healthy: with asynchronous storage
writes, Raft applies only entries that are durable locally. Applying entries that only the followers have would break the rule
that the engine is never ahead of the log. So a node now reuses the hand-over flag after three consecutive slow writes. If all
disks are slow, no node is a better leader, and nothing moves.
