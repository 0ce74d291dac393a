# Checking the promises in combination

## Problem

The [first black-box check](promise-check.md) passed on 0.1, although 0.1 could erase held snapshots, omit a key under an intent from a
snapshot, and return an incomplete `SCAN`. It varied its faults, but not what else happened during them. Then the commit protocol, backup, the
repository, state transfer and restore were replaced. This check was written by a model that wrote none of that code, from the documents.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| Which transactions did a read see? | Each adds its own bit to up to four counters, so a value names them. | A ledger's total cannot show a stale state. The torn read below was found only by the bits, and never by the read of all 24 accounts. |
| Guards, `PEXPIRE`, `RENAME`, `COPY` | Porcupine on three keys, with expiry as a nondeterministic step | A search over each key alone misses write skew. |
| When was a recovery point cut? | Within 5 ms of its `cut_time`. That checks `@TIME` too. | A point has no request or reply that could bound it. |
| Reading cuts that retention deletes | Each is dumped as its statement appears, and those that remain are sampled again later. | With retention off, collection never meets a fault. |
| A faulty S3 | A small server over a directory, which the checkers read directly | Behind a proxy, the checkers would meet the faults too, and the test would need another program. |
| `shard recover` | Only the requests that its report names as uncertain become unknown. Then every unlisted transaction is replayed. | Skipping the lost shards would not check the report. |
| A round that times out | Its newest point becomes the final state. | Its record was discarded before. |

## Faults of the product

| Fault | Runs | Cause | Fix |
|---|---|---|---|
| A read-only `TXN` returned part of a committed transaction. | 2 | The read checked the applied index before it took the mutex. It then skipped a newer intent, but cleared the flag that this intent's commit had set. | 4f8fc49 |
| `shard recover` did not list 3 of 50 partial transactions, all acknowledged. | 2 | Their healthy homes were still staged. Another test found this at the same time. | 062e620 |
| `shard recover` refused a shard without a survivor, although a point was 0.3 s old. | 2 | After a fork, a preview without a coordinator read the old series. | `TestRecoveryFindsTheBackupOfALaterSeries` |
| Replacements of all `--join` nodes never joined. | 1 | Members stopped inviting the addresses of lost nodes. | `TestSnapshotsWaitForTheReportAndReplacementsOfAllSeedsJoin` |
| A cluster started from copies waited for ever for a removed node. | 1 | The cached topology still listed it as a peer. | 4aef61d |

## Faults of the check

- Six runs timed out in Porcupine: after one unknown transaction, every later point was a read without an end. A point is now bounded by
  the transaction that wrote its value. Four records then passed in under 0.5 s each. The other two were not kept, so six histories stayed undecided.
- Three runs treated a snapshot as a recovery point although points were off.
- One run expected an exact `cut_time` from a coordinator whose clock was a year off. It had used its peers' time, which was about 10 ms behind.
- Under a partition, a snapshot held a transaction that had got `UNKNOWN`, while `GET` returned the old value for another 1.1 s. The commit rule
  permits that, and so did 0.1's. The old register check was wrong, and its correction was reviewed separately.
- A healthy shard showed an acknowledged transaction from memory, and lost it when the shard of its id was recovered. The report listed it, and
  the docs permit it. The check excused the transaction, but not the earlier read. Reads after the report are still not excused.
- The S3 server omitted `LastModified`, on which 0.1 panics. One run named a transition that its test binary lacked.
- A load of only increments and reads did not reproduce the torn read in 24 faults, so it was dropped. The race seems to need a descheduled goroutine.

## Results

All runs were on one busy machine, with 4 to 16 servers for the recorded workload.

| Commits | Runs | Failed | Requests | Faults | Cuts checked | Restores (complete) | Shard recoveries | Forks |
|---|---|---|---|---|---|---|---|---|
| All, 314436c to 2d57fcd | 76 | 20 | 80.6 M | 1,008 | 6,099 | 121 (94) | 87 | 17 |
| From 32660ad, after the fixes | 17 | 1 | 18.6 M | 197 | 1,263 | 27 (20) | 21 | 5 |
| 2d57fcd | 7 | 0 | 6.5 M | 77 | 450 | 9 (5) | 11 | 3 |

The product caused 8 of the failed runs and the check 12, all listed above. The one failure after the fixes was the unexcused read. A restore
that did not complete was cancelled or failed during its fault, and the cluster was checked for its old contents. The runs covered 484 of the
592 pairs of 37 faults and 16 activities. Sixteen dumps found their cut already expired.

Not checked: separate machines, large shards, the 100 ms of P4 (the delay probe needs idle cores), retention over real months, and a copy that
runs at the same time as its original.
