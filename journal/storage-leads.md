# Leads about panics and storage errors

These were settled by reading the code. None was reproduced, and no code changed.

| Lead | Finding |
|---|---|
| A second vote on one attempt panics | A request and a refusal look for an existing vote or waiter first, and `replaceVote` deletes it. Repeated and late messages get the vote in force. |
| An abort of an attempt that may commit panics | Each call follows a refused part, a rejected staged record, or a test of `mayCommit`. |
| A commit index beyond the log panics in Raft | It needs a disk that has lost acknowledged entries. The same batch has the log sequence that the leader saw, and `Receive` checks that first. |
| `ENOSPC` or `EMFILE` in `Loader.Install` and `DropGroup` | Bug 220 fixed it. `EIO` from a read is damage, as in bugs 85 and 88. `EIO` from a write stops the node, as documented. |
| `syncTree` fails on `lost+found` | It skips that directory. |

The panics on an incompatible grant, a lock removed twice, a malformed membership entry and a double release of memory or admission were not examined.
