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
Six nodes were no faster. That is within 15% of the low end of the disk's sequential range, with other work on the same
disk, so more CPU work would not raise the peak there. The remaining levers are fewer bytes (the values are incompressible)
and more than one write in flight per log, which was not tried.

## Wrong guesses

- I expected Pebble's compactions to be the second bottleneck after its memtable. For zipfian keys the write-back table
  absorbs so much that the log's page cache came first.
- I expected spacing the syncs to halve the CPU of a moderate load. It saves 16%; see
  [scale-on-separate-machines.md](scale-on-separate-machines.md).
