# The load controller

All figures here come from the models in `go test -v ./internal/base/pace`, on a simulated clock.

## Background rate

On separate machines under load, the pacer of 0.1 stayed near its floor: rebuilds and exports ran at 15 to 16 MB/s. It halved the rate
after any slow 100 ms, whatever the cause, and relearned the quiet latency only slowly during long work.

The new controller drops to the floor for 0.2 s every 4 s, and measures the quiet latency and its noise under the current load. Its budget
is a quarter of a client's write, not of a sync. It lowers the rate only if congestion recurs within 0.6 s.

| Disk | Rate over one and four minutes, MB/s | p99 over quiet p99 |
|---|---|---|
| 100 MB/s, with a burst allowance of 2 MiB | 70, 69 | 1.22, 1.03 |
| 100 MB/s, 256 KiB | 65, 65 | 1.21, 1.06 |
| 1 GB/s | 609, 658 | 1.18, 1.12 |
| 1 GB/s, with a stall of 30 ms about once a second | 477, 534 | 1.07, 1.02 |

The old controller had 495 MB/s at 1.07 in the first minute of the third row, so the new one spends more of the latency goal of 1.5.

Priorities are weights, not a strict order. A rebuild takes many minutes, and uploads and compactions cannot wait that long.

## Admission

The plan was a rate that follows the reported delay. I did not build it: it admits a whole burst before the first delay is known. A limit
on the writes in progress is self-clocking, so each shard has one, and adapts it to the fastest write of a round.

The hard part is the base delay, which must be learned, because a distant replica is not a queue. The model has 30 groups behind one
bottleneck, at three times its capacity:

| Rule | p99, ms |
|---|---|
| Scale the limit by target over delay, and add a constant only below the target | 123 |
| Add the constant always, as FAST TCP does | 40 |

My reading of the first row is that groups with a higher base delay pushed others to the minimum, which then took the shared queue for their
own base delay. With a base delay of 150 ms, raising the estimate by a quarter per round left it too low, and 3,593 writes were refused at 80% of
the capacity. It now jumps after two rounds without a queue, and none is refused.

A clock that stops while the gate is closed was not enough for the barrier: 102 writes met the backlog after the gate had opened. Admission
is therefore also free after a hold, for as long as the hold lasted, unless the shard was already overloaded.
