# The full-size run as one command

**Problem.** Each run on 400 servers had its own shell scripts, and 500 machines cost 33 core-hours a minute. Four runs lost their results to a timeout, because `bench` reported only after
its last check, and a collapsed cluster never lets the checks finish. The checks took about 1.5 s for each snapshot on 100 servers, one after the other, so no payment run on 400 had checked 30 snapshots.
No restore under payments had been compared.

## Keeping the machines in step

| Option | Result |
|---|---|
| Fixed time slots, as in the earlier scripts | Each slot must fit the worst case, so the machines idle. One load that overran its slot lost its report. |
| A controller that sends commands | It needs an agent on each machine, and its failure stops the run. |
| Every machine polls the cluster's status | 500 machines would load the coordinator that is being measured, and a collapse would stop the plan. |
| **Each machine has the whole plan, and waits for the others between steps** | Chosen. The first generator collects "step N is finished" and answers with a time. Without it, each machine continues at the step's deadline. |

Deadlines add up, so a stage may use the time that earlier ones have left, and the plan still has a fixed end.

## Results that survive

- `bench` merges the latencies before any check, and rewrites its report after each. `--max-duration` abandons a snapshot request that hangs.
  After failed requests it checks the snapshots before the live ledger, since they need no server.
- Each machine saves its samples every 10 s, as columns of differences. The report takes throughput, elections and holds from the servers' own counters, so it has them without `bench`.
- Attempts are fetched every 10 s. My first rehearsal of a collapse still showed "0 of 0 attempts", because the servers died before the first fetch. The report now also takes a stage's attempts from later stages.

In that rehearsal, all five servers were killed after the third snapshot. The report had the latencies and three checked snapshots, and the later stages ran on the restarted servers.

## Faster checks

A generator's share of a snapshot is small, and its scan mostly waits: for the repository, for other generators' answers about transactions in flight, and twice for the slowest generator.
It now scans six snapshots at once, with one cache of the pieces' indexes. The reads of the live ledger are sorted by slot, so that a packet carries many. I did not measure these changes apart.

The restore is compared by reading every key from the cluster, divided among the generators, and by the cluster's key count. A digest from `snapshot verify` would have one machine read the whole snapshot, twice.

## The question for separate machines

Network namespaces on one machine show neither the duration of the checks against a real S3 server nor the size of the results. So, before 500 machines depend on them: **on 48 servers, 12 generators and 2 S3 servers,
does the whole plan finish within its timeouts, with 30 snapshots checked in well under a minute and at most 128 KiB of results on a machine?** A generator then has the same share as on 400 servers.
At 2,000 transfers a second for each server with two slow ones, the same run shows whether the barrier and the hand-over of leaderships hold where 0.3.1 collapsed.
