# The CPU cost of a transfer

## Problem

The commit in one round (commit-protocol.md) peaked at about 100,000 transfers a second on three nodes, at 5,800 per CPU-second. The
goal is 400,000 at 18,000. The goroutine of `txn.Core` was 80 to 92% busy. The changes below alter neither the protocol nor a format.

    stillpoint dev --nodes 3 --shards 90 --dir D
    stillpoint bench --dir D --chains 0 --warmup 1s --duration 9s --workload ledger --opening-balance 1000000 --peak --concurrency 8192

## Profile

One node for 5 s before the changes, on an overloaded 32-core machine. It has only 512 samples, so each share is uncertain by a point or two.

| Part | Share of CPU time | Its largest parts |
|---|---|---|
| Apply | 50% | Votes 12, resolving intents 12, batch commit and publication 9, id lookups 6, decoding 4, releases 4 |
| `txn.Core` | 18% | Handling messages 8 (`StoreOutcome` 2), advancing attempts 4, decoding 2, ticks 2, socket writes 1 |
| Reading client requests | 9% | |
| Reading peer frames, with Raft | 8% | |
| Garbage collection | 4% | |

## Changes

| Change | The cost that it addresses | The Core's share after it, one run each |
|---|---|---|
| None | | 17.8, 17.4, 15.3% |
| Reuse the buffers of packets and commands | `addAction` made 14% of the allocated bytes. The copies that replace that make 4%. | 17.8% |
| Find attempts in an array, by sequence; skip the search for waiters in a shard that has none | A hash lookup per message, and 0.8% for the search | 16.6% |
| Deliver all but four replies of a flush on another goroutine | 0.8%, on the Core's goroutine | 15.3% |
| Write packets over 1 KiB on the link's goroutine | 0.8%, on the Core's goroutine | 15.9, 16.3% |
| Compute slots four bytes at a time | 2.7% | Not measured alone |

The steps are smaller than the spread of the first row, so these runs establish no gain for any single change. They served 14,000 to
38,000 transfers a second, at 4,600 to 5,900 per CPU-second, depending on the machine's other load and not on the build. Each
had 66,000 to 78,000 resends. Two of the slowest, both with changes, each reported one failed request, whose error I did not record. None had a violation.

## What did not help, or was left out

- I took `AppendBytes`, with 17% of the allocated bytes, for transaction packets, and the first commit's message says "a third" for that
  reason. It was still 12% afterwards, and 78% of that was the encoding of Raft entries.
- An array in front of the replica table of `multiraft.Host` addresses 1.8%, all on the Core's goroutine. It is not included.
- A new id takes five lookups only once a shard has five buckets. A benchmark of seconds never gets there, so that is unchanged.
- Decoding packets on the reader's goroutine was not tried: a decoded message is several times larger than its encoding.
- Several Cores on one node would share its sequences, its watermarks and the order of its proposals. That needs a change to the model.

Apply takes half of the time, on every replica. Even a Core that cost nothing would give only about 7,000 transfers per CPU-second, so
the goal needs fewer stored records per transfer.
