# Three suspected faults of requests did not reproduce

Each was suspected from reading the code, and tried on real processes.

| Suspicion | Trial | Result |
|---|---|---|
| A restore's fence breaks request order | Four connections streamed credits, debits, `SET`s and `MULTI`s, while 233 restores fenced the shards and then failed. | 28,331 `LOADING` replies. No debit was declined behind an applied credit, and 10,092 keys had the value of their last applied write. |
| Overload splits a `MULTI` | The same streams, split at random bytes, beside writes of 1 MiB with `--memory 256MiB` and 34 pauses of writes | 14,640 `TRYAGAIN` replies. No command ran outside its `MULTI`, and 1,686 keys agreed with the replies. |
| Large transactions from many coordinators livelock | Clients on all nodes resent transactions of 12 MiB on one shard, on 4 cores. | 16 nodes committed all 32 in 14 s, against 9 s through one node. 40 nodes committed 68 of 80 in 60 s, at a steady rate. |

A debit behind a *refused* credit is evaluated without it, and can be declined for good. docs/commands.md states that.
