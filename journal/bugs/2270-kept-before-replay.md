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

**Open.** A replica that halts on damage during its replay is kept as it is, and its log is erased. If it is the only one, the salvage copy lacks its last writes and counts the shard as stale.
`TestKnownIssueReplicaThatHaltsInItsReplayIsKeptWithoutItsLastWrites` shows it with an injected read error.
