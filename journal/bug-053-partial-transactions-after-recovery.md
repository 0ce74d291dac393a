# Partial transactions remain after `shard recover` (open)

**Found by** an independent model that read the documented limits.

**Symptom.** A transfer that a healthy shard has applied and a re-formed one has lost stays half applied. The report lists it, but later
snapshots are COMPLETE with it.

**Cause.** Each shard logs only its own operations, so the lost part exists nowhere. Evidence has ids, attempts and sequences.

**Status.** The redo below was prototyped in the deterministic test cluster only. The other options were not built.

## What no fix can keep

Account A is on the lost shard, and B and C are on healthy ones. All start at 0. A deposit of 5 to A, a guarded transfer of 5 from A to B,
and one from B to C are acknowledged. The first two then lose their writes to A.

The last transfer involves only healthy shards, so it must stay. Its guard needs the credit to B, and the guard of that transfer needs the
deposit, of which nothing is left. Every recovered state therefore has half of a transfer, a balance that a guard forbids, or a healthy
shard without an acknowledged write. Only the client's replay can restore all three.

## Options

| Option | Result |
|---|---|
| Undo the part on the healthy shard | It needs the previous value of each `SET`, rolls back healthy shards, and leaves B at -5. |
| Take no cut until the operator confirms the repair | Backups stop while the re-formed shards have one replica. |
| Let a resend apply only the missing parts | It needs no extra log bytes and removes the manual repair, but cuts stay partial until the replay. It needs a new outcome of an id. |
| **Redo the lost part without its guards** (preferred) | Every cut has whole transactions. A is at -5 until the deposit is replayed. |

## Design of the redo

1. Each vote request carries the writes of the whole transaction, and its digest, as one more operation that a grant copies to the evidence. Any
   one participant can be the only survivor, so the bytes grow with the square of the shard count. Large transactions need a limit, and stay listed.
2. The re-formed shards, and the keys of healthy shards whose intents were aborted because their home forgot the attempt, refuse client writes
   until step 4 ends. Otherwise a redo overwrites a later `SET`, or a resend of a forgotten id applies the healthy part twice.
3. A shard has its part if it has a vote or evidence of the attempt, or if the home's evidence gives a sequence within `complete_index`.
4. The home stores each forgotten id as committed. Each missing part runs as a transaction of its shard under an id derived from the attempt,
   which makes it idempotent. Parts run in the order of their sequences. Two that set one key, and whose homes are both lost, have no known order,
   and stay listed.

It needs a new operation and a new kind of evidence at cluster version 3, and makes every cross-shard transaction log more.

## Prototype

Step 3 and the redo of step 4 ran after the 300 random recoveries of `TestReplayAppliesEveryUnreportedTransactionOnce`. They covered only
increments, and took the operations from the test instead of the evidence.

| Clients | Partial before | Partial after | With a part applied twice |
|---|---|---|---|
| Send nothing until the redo has ended | 1,331 | 0 | 0 |
| Resend unanswered transactions | 1,331 | 6 | 7 |

So the report and the evidence identify the missing parts, and step 2 is necessary. Steps 1 and 2, the storing of forgotten ids and the order
of `SET`s are not built. Without them the redo gives new wrong answers, so none of it is in the product.

**Test.** `TestKnownIssueSnapshotAfterARecoveryHasPartialTransactions`.
