# SCAN after deletions, and DBSIZE

Unless stated, these are runs of one node on a shared, loaded machine.

## The first SCAN sorted the memtable

A memtable was sorted by its first scan, or by a timer once it had stopped growing. After 3.6 million deletions in one shard, the first
`SCAN 0 COUNT 10` took 1,606 ms.

| Option | Decision |
|---|---|
| Return empty pages while sorting | Not built: under writes the cursor might never advance |
| Select the smallest keys in one pass | Not built: still over 10 ms for a million entries |
| Sort every 4,096 entries in the background, and merge runs outside the lock | Chosen: the flush has to sort them anyway |

The first call then took 1.7 to 8.3 ms in 12 runs, and the median call 0.7 to 3.0 ms. **Three of the ten runs with one shard had one later call
of 66, 142 or 171 ms** among about 750. Six runs with an execution trace did not reproduce it, so its cause is unknown. I suspected the deleted keys that a compaction
keeps for a pin, which are not counted, but Pebble skips two million of them in 0.3 ms. Two more runs had a slowest call of 15 and 22 ms.

On an idle 32-core machine, `workloads/insert` made 787,000, 944,000 and 903,000 writes a second before, and 869,000, 873,000 and 863,000 after.
Per CPU-second the medians are 55,600 and 51,800.

A page could also skip 4,096 deleted keys in each of its shards. I first ended it after 2 ms, but a descheduled goroutine then split a page of seven keys.
Its shards now share a count.

## DBSIZE

It read every shard that had changed, which under load is all of them.

| Option | Decision |
|---|---|
| Maintain a count | A plain SET would have to read its key |
| Keep the last call's pin, and read each changed key in it | One block per key, but a monitoring tool would retain memtables and deleted data for ever |
| Keep a count for each range of about 64 KiB, and recount those in the change log | Chosen. It takes a thousandth of the counted bytes as memory, outside any account. |

| 3 million keys in 90 shards, ms | First call | Nothing changed | 1 new key | 100 | 1,000 |
|---|---|---|---|---|---|
| Before | 1,668 | 0.4 | 5.3 | 558 | 922 |
| After | 1,234 | 5.4 | 3.2 | 116 | 262 |

Thousands of uniform writes a second touch most ranges within minutes, so on a busy node a call still approaches a full scan.

A first call on the billion-key node under the payment load had paced 40 GB, about three quarters of its work, when the node was killed after five minutes.
The p99 of transfers was 10.5 ms meanwhile, against 4.6 to 10.0 in the five periods before.
