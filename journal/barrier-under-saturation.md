# The barrier on a saturated CPU

## Problem

The main job is a snapshot at peak load, but a snapshot needed spare CPU on every member. With 400 processes and no idle CPU, 3 of 12
snapshots succeeded at the first attempt. On 990 one-core machines 29 of 54 attempts aborted. It was worse than those figures suggest:
100 one-core machines at their peak completed **no** snapshot in 44 attempts.

To see where the time went, a temporary patch put the send time into each barrier message, and logged the delay of each hop and the
duration of its handler. All runs use `stillpoint dev` and `stillpoint bench`; "closed loop" is `--peak`. Unless stated, they ran on
otherwise idle 8-core VMs, with the variants alternating on one VM. A run ends after 8 or 10 snapshots, or after 40 to 70 s.

## Where the time went

Closing the gate and pinning took 0.1 ms each at p90, at peak load too. So the wait for a running apply batch, the pin's cost per
group and GC assists in the handlers were wrong guesses. Messages were waiting to be read, for two different reasons.

1. **The Go scheduler.** It polls the network only when a processor has nothing to run, or from the monitor thread every 10 ms, and
   then queues the reader behind everything else. With one core per server, a hop took 21 ms at p90. This is the production case.
2. **The kernel's run queue**, when several busy processes share a core: 35 ms at p90 with 100 processes on 8 cores.

## A timer reads the barrier lane

Go has no goroutine priorities. But it checks timers at every goroutine switch, and a timer's goroutine runs next. So from PREPARE
to CUT a 200 µs timer polls the barrier sockets, and reads and handles the messages itself. Reads are non-blocking and resumable,
under TLS too, so the timer and the ordinary reader share a connection.

| Option | Verdict |
|---|---|
| A dedicated thread in a blocking read | Not built. It needs a processor when the call returns, and queues for one like any goroutine. |
| A thread that keeps its processor while it waits | Not built. With one processor it would block reads, and the monitor thread preempts it after 10 ms. |
| Wake the reader through a read deadline | Not built. It does nothing once the reader is already queued. |
| Timer | Chosen. `-bench RoundTripInABusyProcess` in `internal/transport`: 0.34 ms, against 20.6 ms. |
| Timer, and also a poll after each Raft message | Median longest hold 3.6 and 2.0 ms, against 1.9 and 4.2 (two setups, busy machine). No gain, and a slow handler would block reads. |
| Timer in every process, busy or not | Ruinous with 250 lightly loaded processes on 8 cores: 11 of 44 attempts completed, against 36 of 38. |

By itself, with 6 servers on one core each and a closed loop (busy machine), the timer cut the median longest hold from 16.1 to 2.5 ms.
It runs only in a process that used 0.1 cores in the last second. At 0.12 cores a process (50 on 8 cores) it cut the median hold of
six runs from 42-56 to 36-55 ms, and at 0.055 it made no clear difference. With two cores a server and some idle time, it changed nothing.

## One window for all holds

The hold timeout was 40 ms because a transaction can meet two holds, one after the other. That wasted half of the budget in the usual case,
and was not even a bound: a member obeyed an ACQUIRE that was up to 500 ms late, so a transaction could meet three holds or more.

Now all holds end within 80 ms of the moment that the coordinator sends ACQUIRE. READY carries the sender's monotonic time, which
gives its parent a lower bound of the offset between their clocks. ACQUIRE carries the start of the window in the receiver's time. The error
can only shorten a hold, and the instant of the snapshot still depends on no clock. Within the window, the hold timeout is four times the
slowest round trip of PREPARE, and at least the configured 40 ms. So a frozen member of a fast cluster still costs 40 ms.

- A longer timeout only on retries was rejected, because a loaded cluster would pay for one aborted hold in every snapshot.
- The first version derived the window from the last probe alone. Under load a READY can take 100 ms, which used up the whole window.
  The fastest of up to four is used now.

## Overload is not a slow node

Four slow probes used to abort the attempt. That is right for one slow node, which then loses its leaderships, and wrong when every
node is slow, because no retry is better. If different branches of the tree were blamed, the attempt now goes ahead. Counting different
*nodes* was a bug: a relay with a slow link makes its children seem slow, so the always-slow-relay test began to hold writes in vain.

Such an attempt also pauses each member's log writer while it holds. Closing the gate alone frees little CPU, because the writes
in flight go on replicating. The pause ends early if the next log frame fills up, since that would stop the quorum checks of reads.
It is off otherwise, because it adds the hold to the commit latency.

| COMPLETE of attempts, three runs pooled | Log continues | Log paused |
|---|---|---|
| 50 processes, closed loop | 24 of 38; ACQUIRE 32 to 42 ms | 24 of 30; ACQUIRE 23 to 26 ms |
| 100 processes, 5,000 writes/s | 10 of 53 | 21 of 39 |

Two kernel settings did not help, in one or two runs each. With `SCHED_BATCH`, the median hold of 250 processes was 29.7 and 25.9 ms, against 25.6.
With a time slice of 100 µs (`sched_setattr`), messages were read sooner, but the handlers were preempted in turn: 4 of 20 attempts against 5 of 34.

## Results

| Setup | Before: COMPLETE of attempts | After | Median longest hold after |
|---|---|---|---|
| **100 one-core VMs, 3,000 shards, closed loop (808,000 and 845,000 writes/s)** | 0 of 17, 0 of 27 | **8 of 8, 8 of 8** | 41, 43 ms |
| The same at 150,000 writes/s | 0 of 24 | 8 of 8 | 45 ms |
| 6 processes on one core each, closed loop (timer and window only) | 9 of 25, 10 of 36, 10 of 26 | 10 of 10, three times | 4.9, 10.5, 8.7 ms |
| 50 processes on 8 cores, closed loop | 2 of 21, 0 of 17, 3 of 23 | 8 of 8, three times | 42, 43, 50 ms |
| 100 processes on 8 cores, 5,000 writes/s | 0 of 19, 0 of 25, 0 of 17 | 5 of 18, 8 of 10, 8 of 11 | 58, 44, 53 ms |
| 100 processes on 8 cores, closed loop | 0 of 27, 0 of 29, 0 of 26 | **1 of 13, 1 of 14, 1 of 16** | 64, 159, 65 ms |

"Before" is the parent of commit 3d35959, and "after" is d43e953, whose timer needed 0.2 cores. On a second VM the last row gave 0 of 12, 1 of 15 and 0 of 11.

The checker ran on the separate VMs, and passed all 24 snapshots. No write failed there, and the longest hold was 74 ms. Those VMs share their
core with a user-space tunnel, and are slow without snapshots too. For the two closed-loop runs, in ms:

| | Quiet | Barrier window | Export window |
|---|---|---|---|
| p99 | 85, 74 | 91, 81 | 87, 76 |
| Slowest write | 180, 194 | 186, 223 | 301, 318 |

**The last row of the results is a miss.** With twelve saturated processes a core, a process can wait over 100 ms for the kernel. Most attempts fail in
CUT, when the first members to release take the CPU back, and a request can use up its 20 attempts. The hold of 159 ms there was a member
that did not run when its timer was due. Keeping the logs paused to the end of the window might help, but would cost separate machines, whose
CUT takes 2 to 7 ms, up to 40 ms for nothing. A zone that catches up was not measured again.

## The CPU per member

With 250 processes on 8 cores, `perf` inside the holds shows no dominant cost: 28% idle, 12% Go scheduler, 11% sending, 8% foreground writes,
5% each for reading, the monitor thread, the own-term check and the pin, and 7% allocation, mostly on cold caches. Cores idle while relays wait in another
core's run queue. Nothing here cut that. The first version of the poller added to it: the median hold was 19.4 ms against 19.2 in six
pairs of runs on two VMs, but 0 to 21 ms longer on a third, and ACQUIRE was about 2 ms longer. It called `getrusage` for each message and `ppoll`
twice; one `ppoll` remains, after the reply. The final version was not measured at this size.

## The slow writes of the export window

One write had taken 363 ms with 1,000 processes. `BenchmarkScale` now lists the slowest writes with their leader and phase. With 11 processes,
one thread each and 16,384 shards, the five slowest were all to the coordinator's own shards during COMMIT. Staging decodes, checks and encodes the
shard tables in several goroutines, and each of the goroutines that a write passes through waited for their 10 ms time slices.

`runtime.Gosched` would not help, because the scheduler polls the network only when nothing is runnable. The loops over shards now sleep together
(`pace.YieldProcessor`), and `ParseID` no longer uses a regular expression, which was a fifth of the CPU time of staging.

| Busy machine, 32 to 40 snapshots a run | Slowest write, ms | Export p99, ms | COMMIT, ms |
|---|---|---|---|
| Before | 266 | 63 | 266 |
| 0.3 ms of sleep every 2 ms, three runs | 204, 141, 162 | 39, 41, 52 | 220 to 224 |
| 1 ms every 2 ms (chosen) | 108 | 24 | 246 |

An execution trace shows a garbage collection of about 100 ms in each COMMIT, on the one thread, which is the likely rest.
[coordinator-load.md](coordinator-load.md) continues from here.

The writes of up to 4 s on 990 VMs are not explained by this. That network opens a tunnel on demand when it has over 256 machines, which can take
seconds, and the aborts there moved leaderships to servers that a generator had not used. That is a hypothesis. On 100 VMs no write took over 318 ms.
