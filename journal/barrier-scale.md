# The barrier at 400 and 1,000 processes

Saturated CPUs are the subject of [barrier-under-saturation.md](barrier-under-saturation.md), which came later.

## Problem

The goal is a median longest hold within twice the floor of a bare two-level barrier on the same 32 cores:
8.6 ms at 400 processes and 18.4 ms at 1,000, with 95% of snapshots succeeding at the first attempt.

    go test ./test/snapshot -run '^$' -bench Scale/nodes=400 -benchtime 1x -timeout 0 -rate 2000

The first try, on a machine with a load average of 300 to 570, aborted all of its first 40 attempts. That says
nothing about the barrier, except that it then fails safely. The figures below are from idle machines: 32 EPYC
vCPUs, or an 8-core VM with the same number of processes per core, driven by `dev` and `bench`.

## VALIDATE competed with CUT

The phase timings showed CUT taking two to three times as long as ACQUIRE, although it is half as many
messages. I first suspected the pin. But each released member at once sent quorum checks to its four peers,
and on shared cores that traffic ran ahead of the CUT messages still in flight.

| Option | Verdict |
|---|---|
| Another round trip: confirm the release, then VALIDATE | Not built. The confirmations would compete in the same way. |
| Each member waits for twice its own hold, then validates | Chosen. No message, and it scales with the cluster. |

Safety needs only that VALIDATE follows CUT. The cost is 12 to 18 ms more per snapshot, with no write held.

| Median longest hold, ms | Validate at once | Validate later |
|---|---|---|
| 100 processes on 8 cores, 500 writes/s, three alternating runs of 12 snapshots | 12.7, 12.4, 11.1 | 6.6, 7.2, 6.8 |
| 400 processes on 32 cores, 2,700 writes/s, one run each (12 and 100 snapshots, other commits in between) | 19.5 | 8.3 |

On separate machines the members do not share cores, so expect little gain there.

## Exports started as one burst

Members started their exports within 2 ms per node, so 12 nodes were all exporting 24 ms after the barrier, inside
the barrier window. 12 processes on 8 cores, 8,000 writes/s, three alternating runs of 15 snapshots, in ms:

| Stagger per node | Quiet p99 | Barrier p99 | Export p99 | Export p99.9 | Export phase |
|---|---|---|---|---|---|
| 2 ms | 5.7, 6.2, 9.0 | 13.1, 13.3, 14.8 | 18.5, 19.5, 17.8 | 28.7, 38.8, 29.5 | 90 |
| 40 ms (chosen; 1 s at most in all) | 6.9, 7.6, 7.7 | 8.7, 8.9, 8.4 | 9.0, 9.8, 9.8 | 15.1, 17.9, 17.0 | 520 |

The export window now holds four times as many writes, which by itself lowers its percentiles. The gain is
more than that: its p99.9, about the 67th slowest write, is below the old p99, about the 170th slowest. A small
snapshot takes 0.4 s longer. Delaying all exports until the barrier window has passed was rejected: it would
improve that figure and help no client.

## Other things tried

| Change | Median longest hold | Verdict |
|---|---|---|
| No relays, 100 processes on 8 cores | 9.3 ms, against 6.6 to 8.0 | The tree stays. |
| Relays at 12 processes | 4.3 ms, against 4.5 flat (near saturation) | No difference; flat up to 16 members, since a relay adds a network round trip. |
| `GOMAXPROCS=1` in place of 2, 100 and 250 processes on 8 cores | 6.2 against 8.0, and 13.8 against 19.9; 11 to 17% less CPU | One run each. Fewer thread wake-ups per message. It concerns only `dev`. |

## Results on 32 cores

| Processes, shards | Writes/s (server cores) | COMPLETE and checked | First attempt | Longest hold: median (worst) | Write p99: quiet, barrier, export |
|---|---|---|---|---|---|
| 400, 12,000 | 2,710 (11.2) | 100 of 100 | 100 | 8.3 ms (12.9) | 4.1, 9.0, 4.7 ms |
| 400, 12,000 | 10,054 (24.9; no idle CPU) | 12 of 12 | 3 | 34.6 ms (43.4) | 96, 105, 117 ms |

Median phases of the first row, in ms: PREPARE 12.7, ACQUIRE 4.8, CUT 3.5, VALIDATE 20.6, EXPORT 808 (the stagger),
COMMIT 448. The rates are low because at 7 writes/s per process nothing is batched: a write costs 4 ms of CPU.
A measured hold can exceed 40 ms: if the timer's goroutine is late, the gate is still closed and the pin is valid.

## 1,000 processes: the goal is missed

A later run on an idle machine completed and checked 50 of 50 snapshots, 49 at the first attempt, with a median longest hold of
21.6 ms ([final-figures.md](final-figures.md)). These came before it:

| Run | Result |
|---|---|
| Idle 32 cores, commit 7d67464 | The cluster did not start. The cause has since been fixed (membership-at-scale.md). |
| Idle 32 cores, commit d09a3d4, `-rate 1000 -threads 1`, 100 snapshots | My 360 s timeout ended the run before it printed anything. It averaged 16 busy cores. Whether it was slow or stuck is unknown. |
| 32 cores that were already 35% busy, `GOMAXPROCS=1`, 500 writes/s and one causal chain, 105 s | 10 COMPLETE in 55 attempts. Longest hold: median 32.6 ms, worst 39.3. The run was cut off, so the checker did not run. |

Median phases of the last run, in ms: PREPARE 102, ACQUIRE 19, CUT 15, VALIDATE 60, EXPORT 1,077, COMMIT 1,004. The
nearest figure from an idle machine is 250 processes on 8 cores: 13.8 ms with one thread each, and 12 of 12 at the
first attempt. That is the same load per core, but a smaller tree. Allow the full benchmark at least 10 minutes:

    go test ./test/snapshot -run '^$' -bench Scale/nodes=1000 -benchtime 1x -timeout 0 -rate 500 -threads 1
