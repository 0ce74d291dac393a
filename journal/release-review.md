# Release review: assumptions and design

A model that wrote none of the code read `multiraft`, `raftlog`, `storage`, `export`, `restore`, `repository/driver` and most of
`snapshot`, `kv` and `txn`, concentrating on the runtimes that the simulator does not run. It also ran the real-process tests on
servers built with the race detector.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| **A restored replica came back without the restored keys** if the files in `engine/` were lost and its log was not yet truncated. Pebble opens an empty directory as a new database, and staged data is in no log entry. The log sequence was intact, so no peer objected. | `TestRestoredGroupWithoutItsStagedStateIsCorrupt` failed: the host opened | The host reports `ErrCorrupt`, and the node quarantines its state |
| **Calls to the coordinator did not back off.** The backoff reused the `cancel` variable that the attempt's watcher goroutine calls, so the watcher cancelled the backoff. Scale figures from before 07ae44c include this. | Over 400 race reports; `TestFailedCoordinatorCallsBackOff` saw three retries in 16 to 24 ms instead of at least 70 | A variable of its own |
| A race in a server did not fail its test: `test/restore` passed with the race above. | With the check and the old code, the test that was tried failed | `clustertest` reads the logs; `make test-race` |
| A follower's next log frame was bounded only by 8 MiB in flight per group, and one over 1 GiB stops the node. | `TestFollowerWithStoppedLogBoundsItsNextFrame` fails without the bound | The node stops reading from its peers, and after 100 ms drops their entries. Only dropping would make leaders resend under any overload; only waiting would hold up heartbeats and reads. |
| An unknown version of a shard command, record or topology was `ErrCorrupt`, which quarantines the node. | `TestUnknownVersionIsNotCorruption` | `ErrUnknownVersion`, which stops it |

## Race detector runs

| Commit | Result |
|---|---|
| 31420dc | One distinct race, above. `test/restore` passed. `test/faults` (seed 1) **failed**: a wiped voter of the system group was rebuilt just after the limit. |
| ecab855 | `test/faults`, `snapshot`, `membership`, `transactions` and `restore` passed with no race report |

During the failure the shared machine's load average was above 1,000. A new node took 3.7 s from joining to serving instead of
0.07 s, and system commands took over 1.5 s, each of which ended the coordinator's term. Overload is the likely cause. It was not
reproduced, and the second run does not show that the backoff fix cured it.

## Assumptions that hold

| Assumption | Source |
|---|---|
| With asynchronous writes, Raft applies only entries that are durable locally, so the engine is never ahead of the log | raft v3.6.0 `rawnode.go`, `applyUnstableEntries` |
| Append and vote responses wait for the log write | `raft.go`, `send` |
| `Entries` may return fewer entries than requested | `log.go`, `scan` |
| An ingestion syncs its tables before it updates the manifest | Pebble v2.1.7 `ingest.go` |
| Create-if-absent reaches S3 for single and multipart uploads, and only `io.EOF` ends an upload's body normally | gocloud `s3blob.go`; transfermanager v0.4.16 `api_op_UploadObject.go` |

Wrong guesses, each excluded by code that was already there: an undecided generation switch followed by a rollback (any failed
update ends the term); a quarantined state erased after joining another cluster (the join is refused); a request that exceeds the
transport's 64 MiB (requests and watches are limited to 16 MiB each).

## Design

- Five sleeps, four notifiers and four non-blocking wakes became `syncutil`. Three `appendUvarints` became one, and two blocking
  quorum checks became `Host.ConfirmTerm`.
- Integer parsing moved from `record` to `base`, so `resp` and `frontend` no longer import `record`.
- `deadcode` found one unused function, and one that only its own package's test used. Both are removed.
- Imports follow the table in `docs/architecture.md`, and every format listed there has a version.

## Left

These come from reading, and none has a test.

| Finding | Why it stays |
|---|---|
| One system command that is undecided for 1.5 s ends the coordinator's term, and so aborts a running export. Under sustained overload no snapshot completes (seen in the failed run). | It is safe. Waiting for the outcome instead needs a proposal without a deadline. |
| If `DropGroup` fails, the same group is created again, and the node restarts before its state transfer, the node quarantines itself. | It is safe, and needs three coincidences. |
| A pin keeps flushed tables in memory outside the engine's budget, until their shards are exported. | At most one more table budget per pin. |
| An append rewrites the last partial 4 KiB block, so the log assumes that a torn write leaves each sector old or new. | Devices do, and padding would triple the log; see [raft-log.md](raft-log.md). |
| An S3 retry after a lost response meets its own object, and fails the attempt with `ErrExists`. | The request retries with a new attempt. Manifests and shard tables compare the stored object instead. |
| The users file's version is a comment, which the parser ignores. | People edit the file. |
| A six-line "fail on error" helper stands in 11 test packages under four names, and a directory sync exists for each of `os`, `os.Root` and Pebble's `vfs`. | Sharing them adds more imports than it removes lines. |
| `cmd/stillpoint` imports `barrier` and `catalog` for the types in admin responses, and `driver` to create key files durably. | A second set of types would only be copied field by field. |

The pairs that the duplicate finder ranks highest are import blocks, struct declarations and command boilerplate.
