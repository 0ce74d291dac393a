# 2270: A crash at the switch of a restore lost the last replaced writes

**Found by** an independent model that tested the operator's procedures.

**Symptom.** All nodes crashed just after the switch, and the safety snapshot was damaged. The salvage copy lacked 17 to 62% of the keys of the last seconds.

**Cause.** After the restart the nodes linked the replaced replicas while those were replaying their logs, and then erased the logs.

**Fix.** A node keeps, and so erases, a replaced replica only once it has applied its commit index. That alone was not enough: a replica logs the commit index only with
a later entry, and the repetition of the fence, which is that entry, gave up silently after 1 s. It now has the timeout of the fence, and the restore fails without it.

**Test.** `TestReplacedReplicaIsKeptOnlyAfterTheReplayOfItsLog`. The failure of the repetition has no test of its own.

**Failed attempt.** At first the repetition needed the reply of its command. On slow disks each command times out, so `TestShardsAreFencedAlthoughEachCommandTimesOut` failed.
The leader now waits until it has applied the entry.

**Cost.** A restore is rolled back if a shard has no leader for 10 s between the fence and its repetition.

## A replica that halts in that replay

**Found by** a review of the first fix, which showed it with an injected read error.

**Symptom.** The salvage copy of a sole replica had 16 of 416 keys, and no other copy of the remaining 400 was left.

**Cause.** A halted replica counted as having applied its log. It was kept as it was, and its log was erased. The rule that saves a replica before its erasure trusted the
safety snapshot for each shard that had logged the fence.

**Fix.** Before it is kept, a halted replica replays its log once more, which completes it after a passing read error. Once only, because a failing read can outlast the wait,
and would then block the erasure for ever. And while a safety snapshot is unverified, each damaged replaced replica is saved to `replaced/` with its log applied, like that of a lost shard.

**Tests.** `TestReplacedReplicaIsKeptOnlyAfterTheReplayOfItsLog` (one read error), `TestReplacedReplicaThatCannotReplayItsLogIsSavedWithItsLastWrites` and
`TestDamagedReplacedReplicaIsSavedUntilTheSafetySnapshotIsVerified`.

**Cost.** A damaged replica leaves a file in `replaced/` even if its peers are intact. With lasting damage, the last writes are in that file and not in the salvage copy, which counts the shard as stale or missing.
