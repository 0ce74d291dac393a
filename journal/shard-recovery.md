# Shard recovery

Losing two of five disks took down 14 of 90 shards. The only remedy, a restore, rolled back all 90 and lost 11,984 payments that the surviving replicas had.

## Re-forming a group

| Option | Why not |
|---|---|
| A new generation for the lost shards only | A group id is derived from one generation everywhere, also in transaction attempts and manifests. Not built. |
| The command calls each survivor, and then edits the topology | A crash between the two leaves a replica that the reconciler erases. Not built. |
| **One edit of the topology, which the reconciler carries out** (chosen) | |

The survivor takes its whole log as committed, because an entry that it cannot know to be committed may have been acknowledged. It gets a new
replica id, so that messages of the old members miss it. Its terms start 2^20 higher, so that neither leader reports nor transaction attempts collide with ones that only
the lost nodes know.

The system group cannot commit its own recovery. Its best survivor writes a topology outside the group, as `init` does, and the first coordinator stores it. The group's
documents can then be older than the topology, so the restore state is aligned with it, and the catalog takes its path for forks.

The lost *nodes* are excluded, not only their replicas. A node that returned would otherwise erase the one copy of the missing writes, and could send votes of the old
group in the meantime.

## What can be proved

I first wanted to report "nothing is missing" when the survivor had been the leader. That is false: the other two can have elected a leader and committed
without it, and no survivor need have heard of that. Only half of the voters intersect every majority. So with three replicas the report gives a time.

## Partial transactions

Searching after the recovery would be simpler, since every shard then has a leader. But evidence starts to expire once all shards serve, and the lost log indexes are
reused, so a new transaction looks like a lost one. The search therefore runs before, and its result is stored in the same update as the recovery. Afterwards, the
recovered shards are searched again, because they have now applied their whole logs, and ids that their shards have committed since are dropped.

The first test on real processes lost a transaction that had been acknowledged 0.6 ms *before* the recovery point that its home was loaded from. The point held it as
staged. Its participants had since released their votes, which the home took for a refusal. They now answer a re-formed home from their evidence.

A *healthy* home can hide a partial transaction too. It has no evidence while the attempt is staged, and after the recovery it either aborts what one shard has applied, or
commits with a grant that no longer exists. Half of the runs on a loaded machine missed such a transaction. So every stored grant of an attempt that is staged with an incomplete
shard is listed, and is removed only if the home's evidence later shows that all its grants survived.

| Run on five nodes, transactions of three keys | Partial | Reported |
|---|---|---|
| Two nodes lost, the survivor cut off before | 103 | 136 |
| Three nodes lost, some shards from the repository | 223 | 291 |

Every partial one was reported. The simulator's check was wrong at first in one respect: it required an acknowledged transaction to stay on its healthy shard. But
one that is only staged there, and whose grant the lost shard no longer has, is aborted as a whole.

## Every payment, with varied timing

`go test ./test/membership -run TestRecoveryAccountsForEveryPayment -recovery-runs 30` loses two of five nodes, or three and with them the system group.
They fail at once, in turn, behind a frozen or partitioned survivor, or in a power loss. Some runs add empty replacements or a restart during the
recovery. The test checks every journal key and balance, replays the payments, and checks again. Seeds 0 to 47 found no unreported loss.

With two nodes lost, most runs missed no acknowledged payment, and the worst 686. With three, 355 to 4,056 were missing, all after the reported times.
Up to 7,758 ids were listed. A hot account would exceed the limit of 20,000, so that is now 100,000.

## A damaged survivor

A recovery erased it, although it can have the only copy of later writes.

| Option | Why not |
|---|---|
| Repair it from the repository, and replay its log | The log need not reach back to the cut, so another way is needed too. Not built. |
| Keep its files | They and the log are shared with other replicas. Not built. |
| **Apply its log in memory, and dump the readable keys** (chosen) | |

Its test first passed by a race. A sole replica that has halted on damage still wins its election, and the command then found nothing to recover.

The test of damage during an incremental transfer also passed without its fix at first: it looked for a quarantine, which was erased within a second.
