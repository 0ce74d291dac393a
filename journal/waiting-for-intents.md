# Where a write waits for an intent

## Problem

A plain SET does no read before it is proposed, so it meets an intent only when it is applied. By then, later writes of the same
connection are in the log behind it. Three requirements collide: they must not overtake it, a refusal must mean "never applied", and
a snapshot must not turn the wait into a refusal.

## Options (by reasoning; only the last was built)

- **Check locks before proposing.** A prepare can be in the log and not yet applied, so the check misses it.
- **Reject at apply and propose again.** The intent can be resolved between two pipelined writes, so the second overtakes the first.
  Preventing that needs per-connection state in the log, and the retry can starve.
- **Queue in the replicated state.** A blocked command is stored as a waiter record, and runs inside the command that releases it.
  Order and fairness follow from the log, and waiting costs no further round. Prepares use the same queue.

A refusal is a cancel command in the log, so it is certain. The leader sends it after 85 ms, unless its gate was closed during the
wait or just before. With four clients running transactions on one key and a fifth running `INCR` on it through 20 snapshots, 8,008
of 9,259 increments waited, none was refused, and the slowest took 7.4 ms (3 nodes, quiet 8-core VM).

The results of released commands travel in the reply of the releasing command. My first plan was a callback from `Publish`. That
would also fire on a deposed leader, which could then acknowledge a write that the new leader's closed gate still holds back.

The hot path pays one lookup in each of two usually empty maps. Encoding and applying a 200-byte SET takes 133 ns and no allocation,
engine excluded (`go test ./internal/kv -bench Set`).

Intents, waiters and watches are named by the lowest free number rather than by id. Otherwise each transfer would leave three
tombstones in the engine and in the next incremental snapshot.

## WATCH

A version in each value needs no read either, but it costs bytes on every key and misses a key that is created and deleted again.
A table on the leader alone cannot be consulted deterministically at apply. So a watch is a replicated record that any write to its
keys deletes. WATCH costs one round, and nothing else pays.

## A bug

Followers first skipped read-only commands in the log, since nobody reads their replies. But a read that meets an expired key
advances the shard's clock, so replicas diverged. The unit tests found it because they apply every command to a second machine that
restarts each time, and compare the records. Followers now execute reads too.
