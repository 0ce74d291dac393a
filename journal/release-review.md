# Release review: assumptions and design

A model that wrote none of the code read `multiraft`, `raftlog`, `storage`, `export`, `restore`, `repository/driver` and most of
`snapshot`, `kv` and `txn`, concentrating on the runtimes that the simulator does not run. It also ran the real-process tests on
servers built with the race detector. A [second review](#second-review) covers the later changes.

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

## Second review

Another model that wrote none of the code read the changes from a569180 to 67e3757 in `storage`, `multiraft`, `raftlog`, `frontend`,
`transport`, `kv`, `txn`, `cluster`, `datadir`, `barrier`, `snapshot`, `export`, `pace` and `repository`, and the staging in `restore`. It
did not read the changes in the simulator, or most of those in the restore's coordinator, which the simulator runs. **It found no bug.**

It ran one experiment: six groups with 1,000 commits each and a 2 MiB budget, with concurrent views and prefetches that checked every
value read. All seven runs passed, two of them with the race detector. The test was not kept, because
`TestConcurrentReadersSeeWholeBatches` and `TestEngineMatchesModel` both fail for each of three mutations: level 0 searched from oldest
to newest, a row cached across a flush, and an old view reading the latest files. Everything else below comes from reading.

| Assumption that holds | Source |
|---|---|
| `DB.SSTables` lists level 0 by ascending sequence number, so the first file of the reversed list that has a key has its newest version | Pebble v2.1.7 `db.go`; `cmpSeqNum` in `table_metadata.go` |
| `CompactionEnd` runs *before* the read state is updated. The refresh still lists the outputs, because it calls `NewSnapshot`, which waits for Pebble's mutex, before `SSTables`, which does not. | `compaction.go` |
| A TLS read can be repeated after `EAGAIN` | `TestPollerAndReaderShareAConnectionInOrder`, with TLS |

| Suspected failure | What excludes it |
|---|---|
| Deleting a pack truncates data that is still referenced | The file is truncated only after the unlink is durable, and only with a link count of 0. A reader opens the file for each range, so it gets a short read at worst. |
| Sends outside the mutex reorder a peer's batches, or acknowledge before the sync | Batches are queued under the mutex, and one goroutine at a time drains a queue. The Core still decides when a message may leave. |
| The proposer overtakes the log writer | `drainMutex` is held from taking proposals until the Core has them |
| The logs stay paused | Every way of opening the gate, its timer included, goes through `openLocked` |
| A command of an ended coordinator term applies later | It carries its term, and precedes the successor's first command in the log or is refused |
| A restored id ages too early if the generation numbers of two clusters coincide | Its start time is then at least 0 on a clock that restarts at 0, so it is only kept longer |
| Paced S3 uploads exceed the export's stall timeout of 15 s | They run at 6 MiB/s or more, and an upload buffers a few parts of 8 MiB |
| Queued transactions hang at shutdown | `abandonJobs` visits `jobList`, which includes those without an attempt |

`deadcode -test` reports nothing. Without tests it reports three functions outside the simulator and the test helpers, all of which tests call.
Imports follow the table in `docs/architecture.md`.

Three entries have left the next table:

| Finding | Fix |
|---|---|
| A system command that was undecided for 1.5 s ended the coordinator's term | The coordinator waits for the outcome (31d8736, `TestExportSurvivesSlowSystemGroup`) |
| A failed `DropGroup` could make a node quarantine itself | The group is erased before its replica is created (31d8736, `TestReplicaIsCreatedAgainAfterAFailedErasure`) |
| A pin kept flushed tables outside the engine's budget | They are charged to the row cache (f8f2b25). The excess is still listed below. |

## Left

These come from reading, and none has a test.

| Finding | Why it stays |
|---|---|
| The row cache has an eighth of the engine's budget and the tables have half, so most of what a pin can retain is still outside the budget. | At most one more table budget per pin. Charging the flusher would let a snapshot block writers. |
| Stepwise deletion frees at most 800 MiB/s per process, less the time of its syncs: over 10 hours for 30 TB in a directory repository. The pacer's floor allowed 1 GiB/s. | A faster rate stalls the log on the same disk. A sweep that times out after an hour has kept its progress. |
| While a node's next log frame is full, its quorum checks wait up to 100 ms behind unread entries. | They share a connection. See the follower's bound above. |
| The disk check reports a divergence without comparing an entry if a peer is known to be rolled back, and has compacted its log beyond this node's in a later term. A node that only lagged then stops too. | It keeps its data, and the alternative overwrites acknowledged writes. |
| Point reads use Pebble's `sstable` and `sstable/block` packages and its file names directly, so an upgrade of Pebble can break them. | `TestFileSetAgreesWithPebble` compares both paths. |
| An append rewrites the last partial 4 KiB block, so the log assumes that a torn write leaves each sector old or new. | Devices do, and padding would triple the log; see [raft-log.md](raft-log.md). |
| An S3 retry after a lost response meets its own object, and fails the attempt with `ErrExists`. | The request retries with a new attempt. Manifests and shard tables compare the stored object instead. |
| The users file's version is a comment, which the parser ignores. | People edit the file. |
| A six-line "fail on error" helper stands in 11 test packages under four names, and a directory sync exists for each of `os`, `os.Root` and Pebble's `vfs`. | Sharing them adds more imports than it removes lines. |
| `cmd/stillpoint` imports `barrier` and `catalog` for the types in admin responses, and `driver` to create key files durably. | A second set of types would only be copied field by field. |

The most similar pairs of code are import blocks, struct declarations, command boilerplate and test setup.
