# Review of the commit protocol, the front end and shard recovery

The new commit, the front end and `shard recover` were written side by side. The models cover the commit rule, but neither recovery nor the
order of a pipeline. This review read the code against the promises, and kept a finding only if a test failed for it.

## The contract of a report

The existing tests of `shard recover` checked that every transaction with *some* of its keys is listed. The operator needs more: after repairing
the listed ids and replaying all others, each payment is applied once. Those tests also always gave the home a key, and had no contention.

`TestReplayAppliesEveryUnreportedTransactionOnce` checks that contract on the production Cores, state machines and search. It truncates the logs of one to three of four
shards. At first 15 of 2,000 seeds failed; with the first two fixes below, 1; with all three, 0 of 6,000.

| Fault | Fix | Rejected |
|---|---|---|
| A home without a key had all grants, and they were then lost. It committed, a resend got OK, and nothing was applied or listed. | After 4 s without the acknowledgements it forgets the grants, and recovery collects them again. | Searching all homes after the recovery: log indexes are reused, so new transactions look lost. Listing staged records: it reads every id. |
| A re-formed shard ran a queued direct write that its lost entries had refused. | A waiter stores its term, and is refused in a later one. | Cancelling from the leader, which races with the outcome that unblocks it. Listing it, which can precede the write. |
| A healthy shard ran a queued direct write after its home had lost the staged record. A resend paid twice. | The orphan search cancels waiters after 1.5 to 3 s. | |

The first and third fix rely on `shard recover` waiting 5 s for an absent node. Reading found the first two, and only the random test the third.

## Other findings

| Fault | Evidence | Fix |
|---|---|---|
| A pipelined debit overtook its credit if a guard between them had been answered early. The Core keeps the order through an answered predecessor, but the front end did not pass that on. Each side's tests assumed the other's behaviour. | A final GUARDFAILED | The call keeps its transaction until all earlier calls finish. |
| After a restart with an intent of version 1, the first SET took the slow path, which counts toward the entry's output limit. | Different records on two replicas | The upgrade ends before the fast path. |
| A wiped server's SCAN covered only its former replicas, and not a shard that had just moved away. | Keys missing without an error, 3 of 3 runs | It covers all slots for 11 minutes. That scan is slow in a large cluster, but no node knows which shards the server led. |
| A second recovery before the first report was final searched with the earlier term. | An unlisted transaction | The newest term |
| 512 due keys under an undecided intent were proposed for deletion in a loop. | 913 entries in a simulated second | A round ends at a batch whose keys are all locked. |
| A large request was charged beside its reservation while its reader waited. | 108 MiB charged, against a bound of 96 | The reservation is released first. |

My first test of the wiped server scanned all nodes and passed, so the test now compares that server's own scans.

## What remains

A re-formed home can hold a staged attempt whose votes were released. It commits it from evidence, but backups omit evidence, so by reading, a cut before that
decision drops the home's part and the id. If the home has no key, nothing asks about the attempt; it stays staged, and is listed although it is whole.
Cuts now wait for the final report, which closes the first case ([replication-review.md](replication-review.md)).

## Suspicions that were wrong

- A leader that stops and resumes serving within a term could report its own attempt as aborted. Serving never resumes within a term.
- The final search could read a survivor before it has applied its whole log. Leadership reports below the recovery's term are ignored.
- Evidence could have the time 0. Every leader knows the shard's time.
- A lagging survivor could claim to be complete until its last heartbeat. That time is when it was last current.
- Two intents of version 1 could share an attempt. That release answered a duplicate with the pending intent.
- The watermark could pass a waiting attempt and give it two answers. Waiters are looked up first.
- A restore could retire ids early. Its buckets and its clock both start at 0.

Reading also missed three faults that black-box checks and the simulator found at the same time: evidence left in memory between two commands, a view whose index was
checked outside the mutex, and a former leader that reported the waiters of a new term.
