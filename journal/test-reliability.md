# Test reliability

One test failed once in CI and blocked a release. The suite had been run often, but never counted, so its failure rate was unknown.

## Method

A slow machine shows a race sooner, so the suite ran on 8-core virtual machines with two or four packages at a time
(load average 15 to 67), with the tag `external` and without the two browser tests.

| Runs | Commit | Failed |
|---|---|---|
| 40 of the suite | 5aa4665 | 2 |
| 1,684 of single unit-test packages, at least 47 of each but the simulator, 14 at a time on 8 cores | ff91f0f | 0 |
| 30 of the suite | 9473b7f, with new tests | 14 |
| 7 of `.ci/run` on 32 cores, without cached results, about 4 minutes each | Code and tests of 80070ec | 1, in the linter, before the fix of its cache |

The aim of 100 runs was missed for the real-process packages, which had 76. The final code had only the last 6 of them.
Those cannot exclude a failure rate of several percent.

## Failures

| Test | Cause | Kind | Before | After |
|---|---|---|---|---|
| `TestFaultInEveryPhase` | A node counts a trigger before it sends itself SIGKILL. The test saw the count and started a process that was still running. It now waits for the exit. | Test | Once in CI. With 100 ms inserted before the signal, at the first fault. | Passes with the inserted delay |
| `TestRollingRestartFailsNoWrite` | Slot maps named the stopping node for as long as it redirected (below). | Product | 1 of 40 suite runs; 4 of 189 with 12 copies on 8 cores | 0 of 196 |
| `TestPollerHandlesMessagesWhileEveryProcessorIsBusy` | All 100 messages took 20 ms or less in total, so the processors were not busy, probably because the kernel had preempted the thread with the busy goroutines. Only a message that waits longer than the poll interval now counts. | Test | 1 of 40 suite runs; 10 of 2,400 with 6 copies on 2 cores | 0 of 7,200. It still fails without the poller. |
| Mutant "sync before a response" | I first thought that it survived. In fact Raft panicked before a test printed FAIL. The simulator now checks the mutant, and rejects it at seed 1. | Test | 14 of 30 suite runs | 0 of 6 |
| `TestRulesDashboardAndDocsNameOnlyExportedMetrics` | One write before each request had to fall within 125 ms of the barrier. Barriers are a second apart, so in practice only the first try could succeed. Writes now continue throughout. | Test | 2 of 70 suite runs | 0 of 36 |
| `TestUploadOfAPartitionedMemberIsReclaimedAfterTheRetry` | A node that was cut off forwarded `snapshot prune` and waited forever. It now probes the coordinator (c4ba89e). | Product | 1 of 30 suite runs | 0 of 48, too few to show the fix by themselves |
| `make lint` | The shared cache held an issue from a deleted checkout, whose `//nolint` comment could no longer be read. Each checkout now has its own cache. | Tooling | 1 of 1 | 0 of 6 |

### The rolling restart

The failure looked like an overloaded machine: four writes got "connection refused". But go-redis reloads its slot map after
MOVED and not after a connection error, so a map must still have named the node after its second of redirects.

Only a new leader reported a change of leader, and the rings skip a node for a second after a failed poll. In a rolling restart,
the next node hands shards to the node that has just returned, and nobody was polling that one. A node without a replica of such
a shard kept naming the old leader. The time from SIGTERM until no slot map named the node, in three rolling restarts of four nodes:

| Reporter | First node | Second to fourth node |
|---|---|---|
| The new leader | 16 to 22 ms | 873 to 1,062 ms |
| The former leader too | 7 to 25 ms | 13 to 33 ms |

A longer redirect period would have hidden the stale maps and slowed every restart. It was not tried.

## Races found by reading

None of these was seen in a run.

| Test | Race | Fix |
|---|---|---|
| Fault suite, `snapshot-phase` | A running snapshot reaches the kill point before the node has answered the request that arms it, and the exit counts as a crash. | The exit is accepted if the log shows the kill at that point. |
| Console | It clicked the first FAILED attempt and expected the paused node's name. Under load an earlier attempt can fail. | It clicks the attempt that names the paused node. |
| Promise check | A child that a parallel test has just forked holds a copy of the listener that probes a port. | The probe holds `syscall.ForkLock`. |

The other tests that use a kill point already waited for the exit or the closed connection.

Several tests assume that no leader moves between finding it and injecting a fault. A machine that stalls for an election timeout breaks that assumption.

The mutant "sync before a sequence report" is detected, but parts of its test then wait for 60 s timeouts. Under load the mutation package took up to 230 s.

## The final code

32 more runs of `go test ./...` on 8-core VMs, three packages at a time, had two failures. After their fixes, the five packages that were repeated passed 32 times each.

| Test | Cause | Fix |
|---|---|---|
| `TestDevNamesAPortThatIsInUse` | It could not bind a port that had just been probed. A forked child probably held a copy of the probe's listener, since only the forks of `devcluster` were excluded. | The probe binds without listening, and excludes all forks. |
| `TestDemoAuditsTheRestoredCluster` | Every key matched, but the sum of `DBSIZE` over the nodes was 26,647 for a snapshot of 23,691 keys. | The count is repeated until two results agree, and a difference is logged. |

The second looked like a wrong restore. But the excess of 2,956 is one shard of eight, and the load had written at most 26,421 keys by the cut, so no restore could have had that many.
A shard whose leader changes between two calls is counted twice. That is an inference: 223 further demos did not show it again. Another model found the new count as strict for
lasting extra keys; it would miss ones that vanish within 200 ms.

Those demos ran four at a time on each VM, partly beside the test suite. Another 34 ran out of time or left transfers undecided, on nine VMs. The one whose log I read, at a load average of 60 to 80, completed no snapshot.
That is the known weakness on [saturated cores](barrier-under-saturation.md).

## Elections on a stalled machine

Four failures looked like a busy machine: "shard has no leader" in a rolling restart and in a test without any node fault, restores that
outlasted their 90 s, and a drain that kept two leaderships for 90 s. The first two logs came from the same eight seconds, while a
benchmark had priority. I first suspected paced catch-up and `/readyz`, but a restarted replica counts as catching up until its leader finds it current.

The scripted cluster, with a duration for each sync, showed that elections multiplied a stall. These are the longest times without a
serving leader among 16 groups under writes, in ms of simulated time, with the number of terms:

| Case | Before | After |
|---|---|---|
| Hand-over, syncs of 45 ms | 184 (1) | 184 (1) |
| Hand-over, syncs of 100 ms | 3,065 (8) | 404 (1) |
| Hand-over, syncs of 700 ms | 12,618 (8) | 2,804 (1) |
| Hand-over, messages take 100 ms | 1,587 (4) | 507 (1) |
| Crash, one survivor syncs in 400 ms | 7,129 (8) | 2,314 (2) |
| Crash, messages take 45 ms | 1,366 (4) | 710 (2) |
| Crash, messages take 200 ms | 8,244 (7) | 3,165 (3) |
| Either, messages take 700 ms | None in 15 s | **None in 9 s** |

| Fault | Fix | Test |
|---|---|---|
| A candidate campaigned again after 80 to 160 ms, and so discarded votes that were being synced. | It waits for up to 2 s. | `TestSlowSyncsDoNotRestartAnElection` |
| It granted a pre-vote while its own vote was being synced, which deposed it once it had won. | It ignores that request. | `TestSlowCandidateIsNotDeposedByItsOnlyVoter` |
| Two candidates split the vote repeatedly. With only the first two fixes, the crash with 45 ms messages took 3,582 ms. | The one with the lower id campaigns again. | `TestSlowMessagesSplitAVoteAtMostOnce` |
| A hand-over to a node that went down blocked proposals until Raft's timeout of 1 s. Found by reading. | The leader aborts it. | `TestLeaderResumesWritesWhenItsSuccessorStops` |
| A node with a slow log declined leaderships like a stopping one. With every disk slow, a drain waited, and SIGTERM handed nothing over. | A slow disk has its own flag, and such a node is the last choice. | `TestDepartingLeaderHandsOverAlthoughEveryDiskIsSlow` |

On real processes with 500 ms added to each sync, two drains had not ended after 90 s. With the last fix, two took 22 and 24 s.

### The restores were slow

With 14 clusters on one core, 84 of 84 restores passed. With 32, syncs took about a second, and four restores outlasted the test in
SAFETY_SNAPSHOT or STARTING. Three of those had reached STARTING in their last half minute, and the restores that were still running when the
load fell completed. Seven rolled back, because a shard could not be fenced in 10 s. No restore was seen to hang, and the code bounds
both the attempts of the safety snapshot and the wait for the new leaders. With syncs of 1 to 2 s, restores still roll back after the election fixes.

The starved processes probably slowed the disk themselves: an unrelated `fsync` took 0.8 to 1.5 s, and 0.2 to 0.4 s just after they got more cores.
Such runs belong on tmpfs.

### What remains

- A hand-over takes up to four syncs, and a waiting write is refused after 100 ms. A client with four attempts therefore fails a write if
  the hand-over takes about 400 ms. With 20 clusters on five busy cores and 30 ms added to each sync, writes failed in 8 of 10 rolling restarts before
  the first three fixes and in **5 of 10** after them. Processes were up to 330 ms late there. A longer wait would break the bound of 100 ms.
- In three of the four failures that I traced, a voter deposed a candidate that was 200 ms or more late. A longer wait of voters was not
  tried: the short one replaces a successor with a stalled disk in 96 ms.
- With a round trip of over a second, a new leader probably fails its first quorum check.
- In 5 of 32 starved rolling restarts, with and without the fixes, nodes stayed marked slow and leaderships did not even out within 90 s.
  In one, three of four nodes were marked. The limit of a third is kept in the memory of one coordinator term, which is the likely cause.

## A temporary file of a merged table

The fault suite found `shards-2-0.XXXXXXXX.tmp` under `data/` once its reference check covered merged tables. A coordinator had been killed, presumably while it wrote
that table, and a successor removed temporary files only outside `data/`, which is too large to list. The successor repeats the same merge, so it now
first deletes the temporary files of that one name (`TestMergeDeletesTheTemporaryFileOfAKilledCoordinator`).
