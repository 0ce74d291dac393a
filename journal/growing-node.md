# A node with a billion keys

`go run ./benchmarks growth/` with one node, 90 shards, `--memory 2GiB` and `GOMAXPROCS=8`. The load is 1,250 transfers and as many GETs a
second on uniform keys, with the sstables kept out of the page cache. These are single runs on a machine with a load average of 50 to 260 on 32
cores and a shared disk. **The counts mean something, and the latencies little.**

| Small values | 10^7 keys | 10^8 | 10^9 |
|---|---|---|---|
| Sstables, GB; open files | 0.05; 203 | 0.84; 308 | 8.3; 983 |
| Peak memory, MiB | 948 | 1,678 | 1,971 |
| Bytes written per stored byte | 1.0 | 2.5 | 4.8 |
| Hold, ms | 0.20 | 0.19 | 0.11 |
| First copy; next snapshot, s | 3.0; 0.20 | 21; 0.54 | 132; 0.13 |
| p99 of transfers; of GETs, ms | 31; 12 | 31; 16 | 103; 66 |

The plots show the later runs of [billion-keys.md](billion-keys.md).

![Small values](../docs/images/growth-small-values.svg)

## The soak went badly

In three periods of 10 minutes at 10^9 keys, no transfer failed and memory stayed at 1,971 MiB, but the p99 was 5,497, 308 and 837 ms.
The engine wrote 38 GB, and level 0 was at its limit of 24 sublevels when I looked.

The bound on the replay time counts the time that apply waits for the disk. On a slow disk it requested small flushes back to back. Every few of
them rewrote the level below, which was as large as the engine's memory, and that made the disk slower still. Such flushes are now 10 s apart,
and that level has at most 256 MiB. The smaller level cost nothing clear at the peak: 864,000, 867,000 and 836,000 inserts/s against 621,000 (a
contended host), 879,000 and 891,000. **The soak was not repeated, so the gain is not measured.**

The run then sent 10,000 transfers/s to fill the log before the kill. Admission refused some for 30 s, which ended it. So restart, `verify` and
restore were not measured at 10^9 keys. That stage now uses the normal rate.

## 200-byte values (0a76481)

| | 0.22 M keys | 2.2 M | 22 M |
|---|---|---|---|
| Sstables, GB; open files | 0; 39 | 0.22; 153 | 4.4; 372 |
| Peak memory, MiB | 200 | 1,020 | 1,903 |
| Bytes written per stored byte | | 1.0 | 3.0 |
| Hold, ms | 0.21 | 0.11 | 0.15 |
| First copy; next snapshot, s | 3.6; 0.93 | 16; 0.22 | 21; 0.19 |
| p99 of transfers; of GETs, ms | 1,827; 6 | 20; 6 | 19; 12 |

I did not find the cause of the first column's transfers. The restart after SIGKILL took 4.3 s, `verify` 3.0 s and the restore 7.1 s. The
balances summed to their opening total.

![200-byte values](../docs/images/growth-200-bytes.svg)
