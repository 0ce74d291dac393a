# 0.3 against 0.2.1

One run of 48 nodes took 903 µs a transfer, against 480 µs for 0.2.1 (d1f43de). These runs alternate both on 32 virtual cores, with the newer `bench`.

## Payments, bd0d0ff

`measure.py NAME --no-profile --warmup 2 --window 4`, with `--nodes` and `--bench`. The last three columns are medians for each transfer.

| Nodes, load | Build | Thousands/s | CPU, µs | p99, ms | Log bytes | Packets | Allocations |
|---|---|---|---|---|---|---|---|
| 3, peak | 0.2.1 | 92; 134; 136 | 214; 178; 175 | 147; 72; 72 | 2,706 | 0.33 | 49 |
| | 0.3 | 157; 156; 158 | 147; 151; 147 | 64; 62; 61 | 1,143 | 0.24 | 20 |
| 3, 512 in flight | 0.2.1 | 43; 41; 44 | 376; 386; 366 | 20; 20; 18 | 2,750 | 1.7 | 92 |
| | 0.3 | 44; 45; 44 | 399; 394; 409 | 18; 17; 18 | 1,404 | 1.5 | 70 |
| 12, fixed rate | 0.2.1 | 15 | 1,278; 1,200; 1,308 | 9.5; 9.7; 9.2 | 2,907 | 9.8 | 168 |
| | 0.3 | 15 | 1,341; 1,326; 1,314 | 12.3; 11.7; 11.0 | 1,748 | 8.5 | 151 |
| 48, peak | 0.2.1 | 35; 51; 49 | 735; 502; 523 | 382; 264; 267 | 2,831 | 4.7 | 127 |
| | 0.3 | 49; 50; 50 | 528; 516; 516 | 802; 578; 722 | 1,569 | 4.2 | 101 |

The 903 µs did not recur, and 0.2.1 was slow in the same way when the host delayed its CPUs. At the peak of 3 nodes, both put about 3,250 bytes a transfer into memtables.
On 12 and 48 nodes only 0.3 flushed within the window, perhaps for checkpoints, which may explain the p99 on 12. That is not isolated.

## Other loads, d1de889

**The host delayed the CPUs by 44 to 245 s in each of these runs,** against 2 to 12 s above. One cluster of 3 nodes and 90 shards with `--transaction-retention=2s` ran the rows in order, with
`bench --chains 0 --no-check --warmup 1s --duration 3s`. SETs add `--peak --concurrency 65536 --connections 16`. Transfers add `--workload ledger --opening-balance 1000000`, and
`--rate 8000 --merchant-fraction 0.3` or `--peak --accounts 200000 --merchant-fraction 0 --concurrency 512`.

| Load | Build | Thousands/s | Thousands per CPU-second | p99, ms |
|---|---|---|---|---|
| SET | 0.2.1 | 1,096; 1,699; 1,888 | 92; 114; 116 | 324; 97; 72 |
| | 0.3 | 1,451; 1,007; 1,391 | 85; 87; 78 | 112; 171; 128 |
| Hot account | 0.2.1 | 8.0; 8.0; 8.0 | 1.24; 1.15; 1.14 | 30; 11; 8 |
| | 0.3 | 8.0; 6.2; 8.0 | 1.52; 1.45; 1.58 | 61; 5,222; 31 |
| 512 in flight | 0.2.1 | 32; 49; 53 | 2.85; 3.23; 3.33 | 32; 20; 19 |
| | 0.3 | 26; 16; 25 | 3.35; 2.52; 3.30 | 36; 63; 35 |
| SET again | 0.2.1 | 1,553; 1,837; 1,433 | 101; 111; 104 | 185; 80; 110 |
| | 0.3 | 1,513; 1,438; 1,336 | 88; 90; 79 | 108; 105; 130 |

A load of 8,192 in flight before the last row gave no report. On a quieter host, a2102c3 then ran these rows on a new cluster, for 2, 3 and 2 s:

| Load | Build | Thousands/s | Thousands per CPU-second | p99, ms |
|---|---|---|---|---|
| 512 in flight | 0.2.1 | 51; 58; 58 | 3.54; 3.39; 3.53 | 20; 15; 15 |
| | 0.3 | 57; 58; 58 | 3.56; 3.83; 3.86 | 15; 19; 17 |
| 8,192 in flight | 0.2.1 | 110; 134; 137 | 4.71; 5.29; 5.50 | 141; 109; 100 |
| | 0.3 | 157; 159; 170 | 6.60; 6.38; 6.87 | 89; 89; 83 |
| SET | 0.2.1 | 1,427; 1,929; 1,819 | 89; 101; 97 | 140; 68; 76 |
| | 0.3 | 1,520; 1,420; 1,442 | 79; 75; 74 | 134; 133; 131 |

The loss of SETs is real, and its cause is unknown. Transfers were slow only directly after peak SETs on the busy host, and I have not separated those two conditions.

## The p99 of 48 nodes

| Variant of d1de889, in the same runs | p99, ms |
|---|---|
| Unchanged | 1,699; 577; 745 |
| `Client.hasRoom` is always true | 406; 265; 265 |
| The target delay adds twice the backlog's delay, instead of half | 1,272; 1,534; 825 |

So admission causes the tail, and my guess at a fix was wrong. On four shared cores, three nodes also resent 43,000 to 62,000 transfers of a closed loop of 8,192 in three of eight runs,
at a p99 of 2.3 to 2.9 s. 0.2.1 resent none in three. Neither is fixed.

## Transfers after peak SETs

During peak SETs, TCP's statistics on loopback passed for congestion in all of six runs, and a node then keeps the limits of a congested network for 30 s.
Temporary counters showed that those limits delayed later transfers in five runs. They served 12,000 to 25,000 a second with 512 in flight, the sixth 38,000, and 0.2.1 33,000 to 41,000.
A node now ignores congestion while it finishes the cost of over 12,500 transfers a second, and for 6 s afterwards. **Only a model has tested that fix.**
A target delay of 300 ms outside an overload did not help.

In these runs, peak SETs were 86,000 to 89,000 per CPU-second, against 95,000 to 109,000. Admitting and finishing writes took 4 to 8% of the profile, and the command statistics about 1% or less. That is not fixed.

Bulk loaders got `TRYAGAIN` for up to 83% of their SETs, where 0.2.1 slowed them. A pipelined plain write now waits unless its window is stalled.
