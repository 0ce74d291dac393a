# Keeping values of megabytes within the budget

`go test -v ./test/memory` sends 13 kinds of expensive commands from 48 connections to three nodes with `--memory 512MiB`, then a mix of them
during a snapshot, an outage, a catch-up and a replay. The goal is 563 MiB. The table has the largest resident size of any node and phase. Each
row includes the earlier ones. The machine was heavily loaded, which starves the collector, and most rows are one run.

| Change | MiB | What the heap profile showed before it |
|---|---|---|
| Accounts for clients, replication and apply only | 798 before the TXN phases; 3,780 | |
| Fewer flush writers, compactions and concurrent reads while values are large; pinned memtables count toward the flush threshold | 736 (10 kinds) | 310 MB in point reads, 130 MB in compactions, 50 MB in flush writers |
| That work takes its memory from the block cache; 128 MiB is fixed overhead instead of 32 | 547 (10 kinds); 778 with all kinds and a limit on an entry's output | |
| Large read-only TXNs take turns, and replies are not copied | 732 | 165 MB of queued replies |
| What the block cache cannot give comes from the memtables; a commit reuses large entries | 681 | No single cause: a dozen consumers of 10 to 50 MB |
| Large copies wait for a collection above the Go limit | 606, 529 | A live heap under the limit, and a resident size far above it |
| The Go limit leaves 56 MiB free instead of 16 | 526, 562, 529 | |

I expected accounts to be enough. They bound what is live, but a thread that copies values makes gigabytes of garbage a second. Such objects
have no pointers, so my reading is that the runtime's assists hardly slow it.

The price is the engine's share of a small budget: 142 MiB of 512 instead of 210, and 906 of 2,048 instead of 954.

Splitting large values into several Pebble keys would make every block small. I did not build it, because a blind overwrite would need a range
tombstone for the old parts.
