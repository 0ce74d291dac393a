# A leader whose own term was not durable

A run of a million simulator seeds at e7bbd21 had four failures, all in the ledger workload.

## Two logs with equal terms and different entries (seeds 1327060 and 1702532)

The symptoms were replicas that differ at one index, and an acknowledged transfer that a read missed. The first guess was a
non-deterministic state machine. Logging every applied command on every replica disproved it: the replicas had applied *different
commands* at the same index.

In both traces, a node led term T, crashed, restarted in term T-1, and led term T again. With asynchronous storage writes, etcd's Raft
holds back the candidate's vote for itself until it is synced, but sends the vote requests at once. If the candidate's disk is slow,
the other two voters are a quorum without it. It then leads, and its followers store its entries, while its own log has neither the
term nor the entries. After a crash it campaigns for T again, and the voters repeat their votes for the same id. The new entries have
the same term and index as the old ones, so the log matching check passes and the followers keep the old ones.

| Fix | Cost |
|---|---|
| Send vote requests only after the term is synced | Two syncs in sequence for each election |
| **Step granted votes only after the term is synced** | None, unless the candidate's sync is the slowest |

The simulator now checks at each election that the winner's synced log holds its term. Without the fix, seeds 6 and 8 fail that
check, so the precondition was common. Divergence also needed a crash before the sync and the same winner afterwards. The existing
check of one leader per term compared nodes, and so missed one node leading a term twice.

## Orphans older than 2 s (seeds 1540044 and 1989580)

The check was wrong. It counted from the end of a slow-disk fault, but a sync that starts just before that end can take up to 3 s
more. In both seeds such a sync stalled the leader of the intent's shard, so the shard was not available. The check now counts from
the return of the last slowed sync, with the same 2 s bound, and both seeds pass it at e7bbd21.
