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

### The answer

One run of commit 31680bb6 on 4-core VMs, with 8 connections for each pair. That commit has the stand-ins and the relief of slow nodes, but still waits a second after an aborted attempt.
The plan took 522 s, and every stage succeeded. No request failed, and no check found a violation.

| Transfers/s for each server | 750 | 750, a point every second | 2,000, two servers slowed | 1,250, with faults |
|---|---|---|---|---|
| Attempts that completed | 30 of 31 | 17 of 20 | **30 of 47** | 30 of 44 |
| Request to COMPLETE, median; longest, s | 0.39; 1.8 | | 3.1; 7.2 | 2.1; 9.5 |
| p50, ms | 16 | 15 | 39 | 35 |
| p99 in the barrier window; before the first snapshot, ms | 50; 73 | 78 | 208; 128 | 309; 189 |
| The floor's p99 in the barrier window | 141 | 141 | 258 | Not run |
| Writes lost with the site, p99, s | | 2.2 | | |
| Elections won; of those, passed on by slow nodes | 388; 143 | 246; 105 | 1,192; 700 | 2,787; 959 |
| Measured time; checks, s | 51; 6 | 20; 2 | 136; 41 | 106; 26 |

- **The checks fit.** Their time follows the keys for each generator, and includes the live ledger. Comparing the restored 21.6 M keys took 25 s. A server's results had about 40 kB, and the first generator's 81 kB.
  A CPU profile of 8 s had 109 kB, so it now lasts 5 s.
- **The load at which 0.3.1 [collapsed](payments-on-400-servers.md) was carried, but a third of its attempts aborted.** In 16 of the 17 aborts, a late leader's followers could not stand in for it. Only 4 of the named machines had lost
  a quarter of their CPU time, and 6 were the busiest leader, with 1.9 times the mean's packets. That server was also the last in 18 of 30 exports, with 2.5 times the mean's bytes.
- After a freeze, a killed coordinator and a lost zone, p99 was below twice its earlier median within a second of each fault's end. The worst second had 2.6 s.
- Other tenants made several more machines slow than the two that the plan slowed. They explain the leaderships that moved at 750 a second.

| Phase, median in s | 750 a second | Its limit | 2,000 a second | Its limit | The last one, at 2,000 |
|---|---|---|---|---|---|
| PREPARE | 0.019 | 0.004 | 0.040 | 0.004 | A slower machine in 17 of 30 |
| ACQUIRE | 0.007 | 0.004 | 0.014 | 0.004 | The busiest leader in 11 of 30 |
| VALIDATE | 0.027 | 0.002 | 0.074 | 0.002 | The busiest leader in 11 of 30 |
| EXPORT | 0.14 | 0.046 | 1.5 | 0.17 | The busiest leader in 18 of 30 |
| COMMIT | 0.12 | 0.018 | 0.35 | 0.018 | |

The limits count round trips of 2 ms, small uploads of 16 ms, and 144 MB/s into the repository. The restore in place took 24.4 s against a limit of 0.9. In its 23.3 s of staging the servers were 91% idle, and waited for S3 to deliver 317 MB of increments.

The run changed the plan in two ways. The two S3 servers each used 1 to 1.6 cores under load, and the one with the metadata 0.2 to 0.4 more, which would be up to three cores at 400 servers. So the metadata gets a machine of its own, and 400 servers get 24.
A generator sent 8,000 transfers a second with 43% of its time idle, so 76 suffice. I had also expected `restore_staged_bytes_total` to show when each server has finished staging, but it does not count replicas from checkpoints. The report now uses the bytes received.
