# Restore and the snapshot lifecycle in the simulator

The problem: the simulator had one fixed generation. Restores were tested only on real processes, with one fault at a few
named points, and the fault suite restored an idle cluster. The schedule, holds and the scrub were in neither.

## Making the restore logic drivable

| Option | Judgement |
|---|---|
| A model of the restore in the simulator | Checks the model. Not built. |
| A state machine with actions and answers, like the catalog | A restore is a sequence of fan-outs with timeouts. Each of about 15 blocking calls would become a state, in a rewrite of working code. Not built. |
| `testing/synctest` | It simulates time, but not the order of goroutines, so a seed would not replay. Not built. |
| **Keep the sequential code, and give it goroutines, waits and time through an interface** (chosen) | The simulator implements `restore.Scheduler` with `iter.Pull` coroutines, whose wait conditions it polls in creation order. |

The price is a rule that the compiler does not check: `restore.Core` must not use `go`, `select` or `time` itself.
`TestSeedReplaysExactly` covers five restore seeds. Coroutines switch only where they block, so data races remain the job of
`make test-race`. Restores were 4% of the simulator's CPU time at an eighth of the seeds.

Production code that runs: planning, all phases, cancellation, surveys, the choice of salvage sources, the bookkeeping of staging
jobs, the undoing of a failure, the fence and transactions in `kv`, `Update.EditTopology`, the initial layout, and the decisions of
retention and the scrub, which moved to package `catalog` for this. Models: reading and writing files (so P5 here covers which
contents go live where, not their decoding), the change log behind increments, replica moves, gossip and `cluster`'s reconciliation.
Transaction records are not restored in the model; `test/faults` and `test/restore` resend ids across a restore.

## What it found

| Frequency | Symptom | Cause | Fix |
|---|---|---|---|
| 8 of 250 restore seeds | `layout places shard 1 on node 1, which has left the cluster` | Known from the promise check | The switch leaves such a node out. |
| 1 of 8,000 | **A salvage copy lacked acknowledged writes** of a shard that had a majority | The chosen replica restarted before its export. The engine has no log, so it was behind until it had replayed the Raft log. | The export waits for the applied index at which the replica was chosen. A deposed leader could have been chosen too (found by reading), so leaders now confirm their term. |
| 1 of 20,000 | A new shard had a leader and never served | One voter first started during the group's first move, so it was created empty. The leader needed it to commit anything, and had no applied state to send it. | An initial replica gets the initial voters while the topology still lists them. This concerns new clusters too. |
| 1 of 20,000 | A healthy shard counted as lost, and so was not required to be fenced | Its leader was a node that joined during the survey. | A survey restarts its calls when a node joins. |
| 1 of 60,000 | A restore was refused because of an operation that had ended | A deposed coordinator answered from its old state. | It confirms its term first. |
| 3 of 500,000 | Expired snapshots stayed until the next snapshot | A hold that was not yet stored made the catalog refuse the whole batch. | Retention skips held snapshots when it records the batch. |
| By reading; a mutant shows it in about 1 of 300 seeds | A snapshot that needed a corrupt pack stayed listed until the next pass | Retention deleted its predecessor between the scrub's listing and its read, so the scrub failed nothing and did not list again. | It lists again after a deleted snapshot too. |

I suspected the salvage bug before the first run, and 28,000 restore seeds still missed it: a simulated restart replayed its log in
under a millisecond. It took a fault that restarts a node between two calls and slows its replay. Windows that no fault
widens are not explored, whatever the seed count.

Three failures were the simulator's own. It moved the replicas of one lost node to the other. It forbade deleting the snapshot of a dry
run that had read everything and released its hold, but was not yet recorded as COMPLETE; that order is what keeps a hold from
leaking. And it began its final checks while a repeated start request was still in flight.

## Runs

At f5ced13, on 8-core VMs for about 390 s each:

| Seeds | VMs | Seeds/s per VM | Exercised | Failures |
|---|---|---|---|---|
| 980,000 of all workloads | 9 | 250 to 300 | 10.8 M faults, 2.8 M snapshots, 106,547 restores, 209,939 damaged snapshots | 0 |
| 500,000 with restores | 3 | 330 to 510 | 435,341 restores, 126,096 salvage copies, 60,241 rollbacks after a fence | The 3 of retention above |

`TestLifecycleAndRestoresUnderFaults` ran 53 rounds on two more (265 faults, 53 restores under load) and found nothing. With the fence
removed, it fails in its first round. `test/mutation/restore_test.go` has 20 mutants, each with the check that must fail.
