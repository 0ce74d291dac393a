# Partial transactions remained after `shard recover`

**Found by** an independent model that read the documented limits.

**Symptom.** A transfer that a healthy shard had applied and a re-formed one had lost stayed half applied. The report listed it, but later
snapshots were COMPLETE with it.

**Cause.** Each shard logged only its own operations, so the lost part existed nowhere.

## What no fix can keep

Account A is on the lost shard, and B and C are on healthy ones. All start at 0. A deposit of 5 to A, a guarded transfer of 5 from A to B,
and one from B to C are acknowledged. The first two then lose their writes to A.

The last transfer involves only healthy shards, so it must stay. Its guard needs the credit to B, and the guard of that transfer needs the
deposit, of which nothing is left. Every recovered state therefore has half of a transfer, a balance that a guard forbids, or a healthy
shard without an acknowledged write. Only the client's replay can restore all three.

An acknowledged transaction of which only intents survive is lost as a whole, although a read may have shown it from a leader's memory.
The survivors' disks are the same as if its guard had failed on the lost shard.

## Options

| Option | Result |
|---|---|
| Undo the part on the healthy shard | It needs the previous value of each `SET`, rolls back healthy shards, and leaves B at -5. |
| Take no cut until the operator confirms the repair | Backups stop while the re-formed shards have one replica. |
| Let a resend apply only the missing parts | It needs no extra log bytes, but cuts stay partial until the replay. |
| Redo the lost parts while the shards serve | A prototype left 6 of 1,331 transactions partial and applied a part of 7 twice, because clients resent them. |
| **Redo the lost parts, without their guards, before the shards serve** (chosen) | Every cut has whole transactions. A is at -5 until the deposit is replayed. |

## Fix

1. Each request for a vote carries the attempt's *write set*, and a grant copies it to the evidence. So does the staged record of a home
   without a key. Intents, and so snapshots and the memory of pending transactions, do not change.
2. The update that re-forms the shards also marks them in the topology. They then act as if they were still lost: they answer no client and no
   message of the commit protocol, and expire no key. Healthy shards therefore keep their intents and evidence, and need no redo of their own.
   A coordinator asks again for grants older than 4 s, so that it cannot commit with a lost one afterwards.
3. An attempt is committed if a shard has applied it, its home has recorded it, or it is staged with all grants. A shard lacks its part if
   it has no grant and its watermark has not passed the attempt. Unlike log indexes and evidence, watermarks are in cuts and survive earlier recoveries.
4. Each re-formed shard decides its intents, applies the missing parts, and records the forgotten ids. A redone part leaves an ordinary vote,
   which makes the step idempotent. The votes are released only after all shards are done, so a new coordinator just starts again.
5. Writes to one key follow the sequences in the home's evidence, or those of another key that they share. Otherwise they follow the start
   times of the attempts, and the report names the key. Leaving them partial would have split every transfer that also sets a hot key.
6. A survivor that was a deposed leader can have a direct write that the old group refused. If the client's resend has committed, it takes
   that write over. Otherwise increments are inverted.

## What stays partial

The report lists these, and cuts have `may_have_partial_transactions` until `shard recover --confirm-repair`.

| Case | Reason |
|---|---|
| The lost part brings the writes, times the shards, above 1 MiB | Any one shard can be the only survivor, so each needs a copy. |
| All shards that hold the writes of a [wide transaction](408-write-sets-of-wide-transactions.md) are lost | The copies would grow with the square of the shard count. |
| The transaction precedes `upgrade finalize`, or its evidence has expired or [lacked disk space](404-write-sets-fill-the-disk.md) | There is no write set. |
| An increment meets a non-integer or overflows | It depended on a lost write that no other shard saw. |
| A refused direct write did more than increment | The previous value is gone. |
| The attempts exceed a quarter of the coordinator's `--memory`, at about 1.2 KiB each, or a sixth if they are large | They are ordered in memory. |

A build without the limit of 1 MiB was tried on five nodes of 512 MiB that shared four cores, for 6 s a row. It fails transactions that commit today, so the limit stays.

| Transaction, clients | With the limit | Without |
|---|---|---|
| 2 values of 1 MiB, 4 | 297 `OK` | 60 `OK`, 4 `TRYAGAIN` |
| 4 values of 4 MB, 1 | 24 `OK` in 0.24 s each | 3 `OK` in 1.2 s each, 2 `TRYAGAIN` |
| 4 values of 4 MB, 4 | 23 `OK` | 5 `OK`, 2 `UNKNOWN`, 1 `TRYAGAIN` |

The uncommitted entries of a survivor that was a deposed leader caused bugs 621 to 624.

**Cost.** Each shard of a transaction logs and stores its write set: about 70 bytes, the id, and all written keys and values. The re-formed
shards serve only once every shard has a leader and has been searched.

**Tests.** `TestSnapshotAfterARecoveryHasNoPartialTransaction` (185 partial transactions without the fix),
`TestReformedShardRefusesClientsUntilItsRedoHasSurvivedACrash`, `TestRedoLeavesEveryTransactionWholeOrAbsent`, and the others in
`internal/backup/recovery/redo_test.go`. The black-box check no longer excuses a listed transaction.
`TestKnownIssueRecoveryLeavesALargeTransactionPartial` shows what stays open.
