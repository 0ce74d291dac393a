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

## Processor time

The larger entries of the new key table doubled its cost at the peak of SETs, to 7% of a node. A connection that sends only plain writes needs no lookup, so their hashes now go
into a list that enters the map only when a read or a TXN follows. In one pair of profiles the front end then took 30% of a node, against 39% in 0.1. Most of the rest is cache misses on recycled calls.

A TXN costs the front end about 2 µs without its system calls (`BenchmarkCommand`), and allocates nothing. It is 6% of a node at the peak of transfers. It is 15% under the payment load at
1,250 transfers/s a node, where half of that is one read and one write for each request. I did not delay replies to merge their packets: a connection there rarely has two.

## Prefetch before commit

Apply reads one cold key at a time, so a replica now loads an entry's keys when it appends the entry. The first version did that whenever the engine had recently read a file. Lookups of new
ids always do, and it took 9% of a node with every account cached. It also read the keys of MSETs, which apply never reads. It now times its own reads, and samples one entry in 64 while they are fast.

One shard, pipelines of 64 INCRs of distinct keys, 750 MB with the page cache evicted five times a second, three alternating pairs: 1,700, 3,900 and 8,200 a second without it, and 7,900, 13,600 and
14,700 with it. Both series rise, for a reason that I did not find. My first measurement drew keys with replacement, and its last pair showed no gain.
