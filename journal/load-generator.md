# The load generator

## Problem

The main figure is a p99 of a few milliseconds, in a window of 250 ms, at up to 1.5 M writes/s. A generator can
distort that in three ways: by waiting for the server (coordinated omission), by its own timer, and by using the cores that
the servers need.

## Decisions

**Its own client.** go-redis blocks a goroutine per call and resends without saying so. The checker must know whether an
earlier send may still be applied, and the open loop must never block on a frozen server. `clusterclient` queues requests on
a few connections per node, with one writer and one reader goroutine each. The fault suite still uses go-redis, with resends off.

**Every operation is kept**, in 32 bytes without pointers. The windows are known only after each snapshot has answered, and
histograms per fixed interval would blur their edges. The same records are the checker's history. The cost is a limit
of 268 M operations per instance.

**The schedule sleeps in `select(2)`** on a locked thread, because an idle Go runtime waits for timers in `epoll_wait`, whose
timeout is in milliseconds. What remains is reported as send lag: p99 0.5 ms in the baseline run, inside a quiet p99 of 4.7 ms.

**One generator for all three systems.** Valkey needs only a `WAITAOF` after each batch. etcd gets three gRPC calls over
`net/http`, which avoids a second module for its client.

## Capacity

Against a server in the same process that only answers `+OK`, on a shared 32-core machine (load average about 45), one run each:

| Load | Achieved | CPU per write, that server included |
|---|---|---|
| Closed loop, 16,384 outstanding | 1.8 M/s and 4.1 M/s in two runs | 2.1 to 2.5 µs |
| Open loop, 1.5 M/s | 1.50 M/s | 4.1 µs |
| Open loop, 45,000/s | 44,994/s | 38 µs, because nearly every write has its own wake-ups and packets |

The profile is flat apart from cache misses on requests and records. At Stillpoint's peak the generator takes about two of
the 32 cores, so it was not tuned further.

## Valkey is faster than first assumed

The figures that set the goals were 401,000 writes/s pipelined and 57,000 unpipelined, with 3 primaries. With this
generator and more processes, on an idle 32-core machine, one run each (writes/s, and writes per CPU-second):

| Primaries (each with 2 replicas) | Pipelined, 16,384 outstanding | 65,536 | One per connection, 768 | 3,072 |
|---|---|---|---|---|
| 3 | 518,000; 87,900 | 600,000; 90,700 | 67,400; 19,800 | 70,500; 21,800 |
| 6 | 398,000; 69,400 | 838,000; 80,000 | 70,000; 13,900 | 119,000 |
| 10 | 503,000; 63,400 | 910,000; 75,600 | 63,200; 11,700 | 125,000 |

`peers/` therefore uses 10 primaries and 65,536 outstanding writes, and reports both connection counts. "Twice Valkey" is
a much higher goal than it looked.

## Mistakes

- Every Valkey plot ended in a spike of about 500 ms. When the load stops, the last `WAITAOF` waits for a replica's periodic
  acknowledgement. The load now continues for 200 ms after the measured period.
- Server CPU time read 0 with 3,072 Valkey connections: the reading through `INFO` failed. Peers' CPU time now comes from `/proc`.
