# The size of the cluster layer

The transaction checksum and declared identity were to leave `cluster`, `recovery` and `rollback` smaller than in 0.2.1. **They did not.**

| Lines without tests | 0.2.1 (d1f43de) | dfd35dad | After this pass |
|---|---|---|---|
| `cluster` | 9,894 | 12,802 | 12,725 |
| `recovery` | 4,330 | 5,025 | 4,996 |
| `rollback` | 1,215 | 262 | 262 |
| Total | 15,439 | 18,089 | 17,983 |
| Of which only for the standby: `site`, `lease/standby.go` | | 414 | 431 |
| Only for placement by load: `load_balancer.go`, `load_model.go`, `home.go`, `load_summary.go` | | 544 | 544 |
| Total without those | 15,439 | 17,131 | 17,008 |

The two features also have hooks in other files, which are not subtracted. Import blocks grew by 313 lines, mostly through the [split into packages](cluster-packages.md).

## What was searched

| Method | Result |
|---|---|
| `deadcode`, and a count of the uses of each declaration | One method without a caller, deleted |
| A search for repeated runs of four lines | The largest were import blocks and tests. |
| Reading most of `recovery`, `identity`, `incarnation`, `membership`, `rollback` and the root package | 16 forwarding methods, and seven loops of concurrent calls that now use `syncutil` |

## What has to stay

- The guesses about copies were deleted with [declared identity](declared-identity.md). Its claims, witnesses and incarnations take 2,555 lines.
- The checksum added its rounds, the late redo and the confirmation of a repair to `recovery`, and replaced little there. It says *that* a transaction is partial. The redo and the report must still find *which*.
- The mark (`mark.go`, about 100 lines) stands for transactions from before `upgrade finalize`. It can go when clusters of version 3 no longer have to open.
- The checksum would also catch what `abandoned_cut.go`, `ignored_repository.go` and `addMissingEvidence` report, about 170 lines. But it counts nothing before `upgrade finalize`, and the first
  also keeps a shard from being loaded from a copy's cut.
