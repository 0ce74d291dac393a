# The write path's roofline

One SET of a 24-byte key and a 200-byte incompressible value, three replicas, all on one machine with 32 cores and one
disk. This was written after the first profile, not before it; the design had been chosen from the same arithmetic.

## Limits

| Resource | Per write, pipelined | Machine | Limit |
|---|---|---|---|
| Log bytes | 3 × 235 | 1.2 to 2.3 GB/s sequential | **1.7 to 3.3 M writes/s** |
| Engine bytes | 3 × 230 for each distinct key of a flush, and compactions | the same disk | halves the above for uniform keys |
| Syncs | 3 per frame of hundreds of writes | 10,700/s with three writers | none |
| Socket bytes | 250 from the client, 2 × 235 to followers | loopback, several GB/s a core | none |
| Raft | 6.8 µs an entry, shared by the entry's commands | | none at 20 or more commands an entry |
| Engine CPU, Pebble directly | 3 × 5.6 to 9 µs | 32 cores | 37,000 to 60,000 per CPU-second |
| Copies | about 12 × 235 bytes | 10 GB/s a core | 0.3 µs |

Without pipelining, each write adds a `read` and a `write` on its connection, and their wake-ups: 30 to 40 µs on these
VMs, with as much again in the client. At a low rate nothing is shared at all: a write costs three syncs, six packets
and a dozen wake-ups, about 500 µs of CPU. So there are three regimes, bound by the disk, by client system calls, and
by wake-ups.

## Steps

Each row is measured by itself on an 8-core VM with three nodes and the generator, closed loop, alternating runs. The VM
is bound by CPU, so writes per server CPU-second is the figure to compare.

| Change | Evidence | Writes per CPU-second, before | After |
|---|---|---|---|
| Many commands per entry, one frame for all groups, proposals wait for the running sync | In the first version; no "before" exists | | 35,600 (32 cores, tag `baseline`) |
| Write-back table in front of Pebble | The memtable's skip list was a fifth of a node's CPU at a moderate rate | see the storage journal | 59,700 (one run) |
| Reuse the buffers of outgoing batches, and send at 128 KiB | They were 62% of allocated bytes | 59,700, 81,600, 71,400 | 72,900, 84,700 (the third run was not read) |
| Direct I/O for the log, and no zero fill under large frames | Zero fill was 23% of server CPU: fresh page-cache pages fault in the hypervisor | 70,000 | 109,000 to 117,000 |

The third row's gain is within the spread of its runs. It stays because it removes allocation, and so GC cycles, which
can abort a barrier.

On the 32-core machine, three nodes then took 1.29 M writes/s while the disk wrote 1.02 GB/s and half of the CPU was idle.

## The peak was not the disk

I had concluded that the disk was the limit. But each log was being written only 48 to 55% of the time, and 64-byte values, with half
the bytes, left that share unchanged. The log writer spent the rest under the core's mutex, encoding and sending its node's proposals,
while the peers' readers waited for the mutex.

Single runs drift by 15% here. The rows marked "paired" therefore switch variants every 200 or 400 ms inside one run, on all nodes at
once, and add up each variant's writes. Their figures are one node's; the noise is about 5%.

| Change | Method | Before | After |
|---|---|---|---|
| 16 connections per node, as Valkey had. With 4, `--max-pipeline` admitted 24,576 of the 65,536 writes | One run each | 1,273,000 | 1,484,000 |
| Recycle calls in lists; overlap cache misses in completion (a660829) | Two clusters side by side, per CPU-second | 112,000 | 124,000 |
| Huge page for the log's buffer (873751b) | Paired | 493,000 | 523,000 |
| Send to peers outside the mutex (873751b) | Paired | 493,000 | 565,000 |
| Both | Paired | 493,000 | 604,000 |
| **Failed:** a second goroutine takes every 1,024 proposals, or every 256, under the mutex | Paired | 604,000 | 560,000; 513,000 |
| **Failed:** it takes them once per log write, under the mutex | Paired, busy machine | 363,000 | 376,000 |
| **Failed:** prefetch the commands before copying them | Profile: the misses only moved | | |
| Load all proposals' first cache lines in one loop | Paired, busy machine, with the row above | 363,000 | 397,000 |
| Encode the entries in that goroutine **outside** the mutex, and pass batches on without a copy (1f1e6ec) | Share of the time that the log is being written | 0.60 | 0.86 |

The failed rows moved the work to another goroutine and left it under the mutex, for which the log writer then waited 20% of the time.

`go run ./benchmarks -binaries OLD,NEW`, idle 32-core machine, alternating, both with 16 connections per node. OLD is 733a66d, and the
commits in between include changes of other packages.

| Writes/s | 733a66d | 17a16a5 | Valkey 9.1.0 |
|---|---|---|---|
| `peers/pipelined` | 1,520,000, 1,888,000, 1,768,000 | **2,239,000, 2,184,000, 2,115,000** | 898,000, 923,000, 940,000 |
| The same, per server CPU-second | 112,000, 121,000, 119,000 | 131,000, 135,000, 135,000 | 69,800, 73,700, 74,900 |
| The same, p99 ms | 204, 56, 61 | 55, 73, 89 | 348, 287, 294 |
| `workloads/zipfian` (4 connections, 16,384 outstanding) | 1,212,000 | 1,554,000 | |
| `workloads/uniform` | 1,249,000 | 1,505,000 | |
| `workloads/100-kb` | 5,660 | 7,020 | |
| `peers/unpipelined` | 154,000 | 148,000 (paired, the sending change: 50,000 and 49,000) | |
| `workloads/overload`; largest resident size | 1,080,000; 443 MiB | 1,005,000; 461 MiB | |

That is 2.37 times Valkey, and 2.26 times its 967,000 with four times as many writes outstanding. The logs now write 1.55 GB/s, against
2.9 GB/s for new blocks in a bare loop. A run on the development machine reached 2.5 M with its logs busy 86% of the time and 7 of
32 cores idle, so disk and CPU are now about equally near. The profile is flat.

The cost is memory under overload. On a busy machine, with `--memory 512MiB`, the largest resident size of two runs was 482 and 511 MiB,
against 411 and 415 before these changes and the engine's. One heap profile shows 206 MB live against 165, spread over all buffers,
at 40% more throughput. GET is unchanged (1.97 M/s for both, three runs each).

Not built: dropping a SET that a later one in the same entry overwrites. It would help only skewed keys at saturation.

## Low rates: the waits cannot be removed for free

Medians in µs of one write at 10,000/s on three nodes, from timestamps in the server, on an 8-core VM whose sync took 295:

| Wait for the leader's running sync | Proposal to commit | Commit to applied | Arrival to reply |
|---|---|---|---|
| 205 | 845: two network hops of 75, the follower's wait of 265 for its running sync, and its sync | 35 | 1,175 |

I expected hand-offs between goroutines to matter. They do not: latency is about four sync times, whatever the sync time. Paired
variants, switched every 100 ms, on an idle 32-core machine; each cell is server-side p50 and p99 in µs, then CPU µs per write:

| Variant | 3 nodes, 2,000/s | 3 nodes, 10,000/s | 12 nodes, 45,000/s |
|---|---|---|---|
| Before | 655, 1,215; 1,081 | 1,255, 2,235; 332 | 1,955, 3,705; 255 |
| **Send outside the mutex** (kept) | 635, 1,305; 1,053 | 1,245, 2,125; 331 | 1,945, 4,015; 259 |
| Followers apply lazily, leaders first | 655, 1,245; 1,027 | 1,235, 2,155; 324 | 1,995, 4,115; 252 |
| Apply on the peer's reader (unsafe: it can block) | 655, 1,275; 1,006 | 1,255, 2,195; 322 | 1,895, 3,585; 251 |
| No zero fill of log segments | | 1,255, 2,205; 337 | |
| Propose at once, on a second goroutine | 635, 1,115; 1,106 | 1,115, 2,065; 408 | 1,745, 4,185; 349 |
| Propose at once, on the client's reader | 615, 1,345; 1,111 | 1,135, 2,115; 379 | 1,775, 4,025; 323 |
| Propose whenever a peer's batch arrives | 665, 1,285; 1,062 | 1,155, 2,125; 378 | 1,775, 4,945; 319 |
| All: `RWF_DSYNC`, the first three, and the client's reader | | 1,025, 1,985; 377 | |

Proposing at once is the one real trade-off. It lowers the median by a tenth, but doubles the packets: 14 to 37% more CPU, no better
p99 at the customer's rate per server (the last column), and 8 to 16% fewer unpipelined writes at peak. It is commit e3b49a4, removed by
765d23c. The others gain 3 to 7% of the CPU at most, and were not kept.

As the client sees it, p99 at 10,000/s went from 3.03, 2.84 and 2.77 ms to 2.72, 2.75 and 2.75, and CPU did not change. Of that CPU,
a third is system calls and a quarter the Go scheduler waking and parking threads. `GOGC=800` changed nothing.

## Wrong guesses

- I expected Pebble's compactions to be the second bottleneck after its memtable. For zipfian keys the write-back table
  absorbs so much that the log's page cache came first.
- I expected spacing the syncs to halve the CPU of a moderate load. It saves 16%; see
  [scale-on-separate-machines.md](scale-on-separate-machines.md).
