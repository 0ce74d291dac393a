# The front end under pressure: order, admission, memory and logins

Timings are from a 32-core machine with a load average of 40 to 170, unless stated.

## Order within a pipeline

There were two mechanisms: the reader blocked until a conflicting call had finished, and the transaction coordinator kept queues of its own for
guards and increments. Neither knew the watched keys of an EXEC, so a pipelined TXN could change one unnoticed.

| Option | Result |
|---|---|
| Block the reader | Each conflict, on any key, costs the whole connection one commit. |
| Defer the call until all calls up to some sequence number have finished | I nearly built this, because it needs no state per call. It has exactly as many rounds as blocking: the deferred call is itself in the prefix that the next conflict waits for. |
| **Defer the call until the calls on its own keys have finished** | Only a chain on one key costs rounds. |

The table keeps, for each key, the current *run* of calls that can overlap. The first call of a new run waits for all of the previous one, and each later
call only for the submission of the one before it. That is linear; an edge from every new call to every old one would be quadratic. The table holds sequence
numbers rather than pointers, because stale pointers would keep finished replies alive.

## Admission

A write is admitted before it enters that table. Admitting at submission looked more natural, but a refused guard then breaks the chain of predecessors,
and the next guard could overtake the one before it. A deferred call returns its admission, since waiting for its own connection says nothing about the shard.

## Memory

Replies were counted after they existed, and encoding copied them. 1,000 clients that each read 10 MB killed a node.

The difficulty is that a reply's size is unknown until it is read.

| Option | Result |
|---|---|
| Reserve the largest possible reply | 16 GETs in flight on a node with 512 MiB |
| Measure every value first | Doubles the cost of a GET |
| **Read within a small share; if that is not enough, drop the result, reserve and read again** | Small reads pay nothing. |

A read that goes through the log cannot be repeated, so those values are measured first, which also warms the cache for apply. If another client enlarges
the value in between and memory is full, the reply is dropped.

One queue for all reservations would put a SET behind hundreds of 60 MB replies, so each connection has a share within which it never waits. A request with
several large values reserves as it learns their sizes, and several such requests deadlock; one of them at a time may exceed the limit.

| Load | Peak resident size |
|---|---|
| 300 clients read 10 MB each by MGET, PREFIXSCAN or MULTI, `--memory 512MiB` | 328 MiB; 291 got their reply and 9 `TRYAGAIN` |
| 200 clients read 60 MB each, `--memory 2GiB` | 871 MiB |

## Logins

5,000 TLS logins at once made 5,000 goroutines runnable, and heartbeats queued behind their key exchanges. A semaphore around the whole handshake would be held
across a round trip, and a few slow clients would stop all logins. The permit is instead held from the end of a read to the first write. With two cores for each node,
six such bursts under 3,750 transfers/s and a snapshot each second caused no election and no abort. The worst p99 of any second was 132 ms, against 23 ms when quiet, and a
burst took 2.3 to 3.5 s. The node grew by 48 KB for each connection, which is why `--memory` now limits their number.
