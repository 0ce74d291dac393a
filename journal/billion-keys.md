# The whole job on a billion keys

This follows [growing-node.md](growing-node.md), with the same scenarios, on idle 8-core VMs with 24 GB of free disk and the repository in
memory. The load is 1,250 transfers and as many GETs a second, ids are kept for 30 s, and the sstables are kept out of the page cache.
Each column is one run. The two billion-key runs had different VMs, and the read latency of one VM's disk varied fivefold within minutes,
so **the latencies compare only roughly**.

| | 10^9 keys, 2823af6 | 10^9 keys, 578dadf with c30ac5b | 200 bytes, 2823af6 | 200 bytes, 33d1d2d |
|---|---|---|---|---|
| Sstables, GB | 8.4 | 8.4 | 12.2 | 14.9 |
| Load of the last 90%; first copy, s | 507; 282 | 502; 232 | 61; 99 | 76; 120 |
| Transfer p99 in the first 10 s, ms | 1,011 | 44 | 10 | 5.1 |
| Transfer p99 in the six parts of the soak, ms | 118; 166; 178; 10; 100; 33 | 10; 4.9; 7.9; 4.6; 9.3; 10.5 | 9.5; 9.1; 10; 11; 12; 13 | 3.2; 4.5; 25; 7.9; 15; 18 |
| Length of the soak, min; its slowest transfer, ms | 30; 1,120 | 30; 70 | 6; 49 | 6; 352 |
| Engine writes during the soak, GB | 12.7 | 10.8 | 0.8 | 3.8 |
| Restart after SIGKILL, cold; warm, s | 6.4; 4.0 | 5.9; 2.8 | **19.3**; 4.2 | 5.8; 3.5 |
| `verify`; restore, s | 15; 63 | 14; 48 | 6.0; 13 | 7.0; 16 |
| Peak memory of 2,048 MiB; hold, ms | 1,958; 0.21 | 1,957; 0.20 | 1,932; 0.15 | 1,946; 0.12 |

No transfer failed, the balances summed to their opening total, and each restore had the key count of its snapshot. At 10^8 keys, the p99 of the
10 s after the load went from 29 to 87 ms; I did not find out why. The 200-byte plot predates the removal of the scan below, which probably explains its first bar.

## The bound on the replay did not apply

Apply summed its time over all groups, and restarted the sum when any group had been flushed. A node with full memtables flushes one group
every few seconds, so the sum never reached its limit, and a crash replayed six minutes. The measure was also wrong both ways: it counted
waits for a busy disk, and missed the reads that a cache or a prefetch had hidden.

The engine now keeps a cost for each group: its time without waits, plus 75 µs for each read of a flushed row, cached or not. The price is in the
last column: the node flushes twice a minute, and writes five times as much. The retained Raft log, which a restart reads whole, had 0.6 GB here.
It has 2 GiB on a node with much memory, and a restart with that was not measured.

## A new id read the disk

The filters of a billion keys take 1.25 GB, so most of the bottom level had none in memory, and each bucket of each new id cost a block. A filter block now has
a part for ids, which is loaded alone. Reads of files fell from 13,000 to 7,000 a second, together with one probe for all buckets.

| Option | Decision |
|---|---|
| Filter only ids in the bottom level | Not built: a missing key would always cost a block, whatever the memory |
| The id filter as a table property | Not built: Pebble's readers would each keep a copy, outside the budget |
| Two parts in one block | Chosen. Large files load a part in the background, because that reads up to 10 MB. |

## An idle node scanned its shards

The reclaimer looked for a first id in every slot of every shard, on the goroutine of all transactions. With 1.6 million keys and a retention of 5 s,
an idle node read 2.2 GB and used 4.5 CPU-seconds in 12 s. Since 578dadf that is 11 KB and 0.15. Recording and retiring one id in those 12 s takes 0.15 to
0.17 CPU-seconds among 1.6 million keys, and 0.17 to 0.18 among 2,000. The p99 of the first transfers at 10^7 keys fell from 91 to 6.3 ms.

## `--rebuild-after`

It stays at 15 minutes. The node needs 6 s of them, and the change log covers twice that time.
