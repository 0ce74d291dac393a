# Leads about panics, storage errors and upgrades

These were settled by reading the code. None was reproduced, and no code changed.

| Lead | Finding |
|---|---|
| A second vote on one attempt panics | A request and a refusal look for an existing vote or waiter first, and `replaceVote` deletes it. Repeated and late messages get the vote in force. |
| An incompatible grant panics | `evaluateKey` blocks on the same predicate. It changes an effect's kind afterwards only if the key has no holder, or between kinds that share alike. A start and a restore load intents that had coexisted. |
| A lock that is removed twice panics | Only the removal of a holder or a waiter drops a lock, and each keeps its lock in the table until then. An intent and a waiter name each key once. |
| An abort of an attempt that may commit panics | Each call follows a refused part, a rejected staged record, or a test of `mayCommit`. |
| A commit index beyond the log panics in Raft | It needs a disk that has lost acknowledged entries. The same batch has the log sequence that the leader saw, and `Receive` checks that first. |
| A malformed membership entry panics | Only a node's own encoder writes one, and no client or admin request supplies its bytes. |
| A double release of memory or admission panics | A permit, a large transaction and a frame clear their handle when they release it. An admission ends in `Complete`, or is cleared by its cancellation. |
| `ENOSPC` or `EMFILE` in `Loader.Install` and `DropGroup` | Bug 220 fixed it. `EIO` from a read is damage, as in bugs 85 and 88. `EIO` from a write stops the node, as documented. |
| `syncTree` fails on `lost+found` | It skips that directory. |
| A coordinator of 0.2.0 drops fields of the request log | It does not know that document, so it never rewrites it. It logs no request either: while it coordinates, ids have the guarantees of 0.2.0. |

## Operations that may never finish

These ran on three nodes with 600 shards, on three shared cores, once. None lost a write or gave a wrong answer, and each is a documented limit.

| Operation | Result |
|---|---|
| Four clients write the same 100, 300 or 900 keys in one `TXN` each, for 15 s | 140, 36 and 4 commits, with 0, 19 and 42 `TRYAGAIN`. All keys had the value of one transaction, and a counter equalled the commits. |
| 2,000 pipelined increments of a key with an expiry | 1,002 were applied and 998 got `TRYAGAIN`. The key was 1,002. |
| The first `DBSIZE` of a billion keys | Not repeated. It is paced and keeps its progress, so it ends; [it had done three quarters](scan-and-count-cost.md) when it was stopped. |
