# The real-process fault suite

## Design

- **go-redis with resends off.** A client that resends a SET by itself can apply it twice, which Porcupine rightly rejects and
  which says nothing about the server. With `MaxRedirects: -1` every send is in the history, so a value from a write that was
  answered MOVED or TRYAGAIN is a violation too. One client per node ignores the slot map, in order to reach deposed leaders.
- **Unknown writes.** Left open until the end of the history, each one doubles Porcupine's search. Values are unique and
  every conditional write returns the old value, so an unknown write that nobody saw can be dropped, and one that was seen ends
  when it was first seen. A round of about 50,000 operations on 32 keys is then checked in seconds.
- **Snapshots are checked twice**: as one instant across keys, and as a read of each key in Porcupine's history.
- **Rounds** bound the history and the data, and let a restore rewind the cluster without confusing the checker.
- **One fault at a time, then recovery.** A cluster that does not heal within 90 s fails the test. Overlaps that must be survivable
  (a wipe during a freeze, a kill during a move, two kills) are faults of their own.

With servers built with `-tags faults,nobarrier`, the first snapshot already has P2, P6 and P7 violations.

The suite does not check the 100 ms and 2 s bounds: wall-clock limits on a shared machine would fail at random. The simulator
asserts them. Its partitions are injected in the transport, and a kill loses no unsynced data, so it tests no power loss.

## Every run that failed

No run found a lost, repeated, stale or partial write. Six runs failed:

| After | Symptom | Cause | Change |
|---|---|---|---|
| 37 s | 636 of 2,597 keys missing after a restore | Test. SCAN covers only the shards that a node leads throughout, and three leaderships returned to the restarted node during it. The test compared the coordinator's list before and after, which lags. Reopening the directory showed all 2,597 keys, 636 of them on that node. | It asks the leaders themselves again (f4ddfec) |
| 12 min, 22 min | A killed node could not bind its admin port | Test. The machine's ephemeral range starts at 16384, not 32768, and an outgoing connection took the port. | Ports are chosen outside the actual range (34676e4) |
| 26 min, 12 min | No coordinator for over a minute; P8 failed | Both began in the same second, while 1,000 more servers were running on the machine (load average 2,400; one node took 27 s to start). Leaders kept losing their quorum. Reopened later, both clusters served, took a snapshot and had the right total. | None. Election timeouts are fixed, so a machine this starved makes no progress. |
| 3 min | `shard move` refused a replica that `shard list` showed | The rebalancer was already moving it. The refusal is right, but its text said that the node had no replica. | The test accepts a refusal while the list shows a move (d8c6898) |

One weakness was found by reading the logs of passing runs: the kill during a restore came up to 1.5 s after its start, and the restore
takes about 0.4 s, so most kills were too late. It now comes within 0.5 s.

The runs that passed are listed in [final-figures.md](final-figures.md).
