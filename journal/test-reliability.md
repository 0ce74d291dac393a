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
