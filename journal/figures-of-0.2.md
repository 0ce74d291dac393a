# The goals of 0.2, and what was measured

[docs/performance.md](../docs/performance.md) has the methods. [figures-of-0.1.md](figures-of-0.1.md) keeps the page that it replaces. Figures
separated by semicolons are single runs. "Busy" is a 32-core machine that also ran other work. No figure is from the release commit itself.

## Transfers

| Goal | Measured | Commit | Result |
|---|---|---|---|
| Barrier-window p99 at most 1.25 times the floor, 400 servers, 500,000 transfers/s | 400 servers not measured. 24 servers: 1.6 times. 100 servers: 1.7 times. One adjacent pair each ([payment-load-at-scale.md](payment-load-at-scale.md)). | 314436c, 1ee528f | Missed at a smaller size |
| Packets per server at most 1.1 times the floor | 0.97 on 24 servers, 1.03 on 100 | 314436c, 1ee528f | Met at a smaller size |
| Offered three times the peak for a minute: 85% of the peak | 107; 97; 101%, but for 4 s only | caa0af4 | Partly measured |
| There, the excess refused within 100 ms | Most of it timed out after 2 s or more: 840,000 failures against at most 190,000 resends | caa0af4 | Missed |
| There, no leader lost, snapshots complete, normal 2 s later; the same behind a capped network, and after a client's pause | Not measured as stated. On 24 servers, with the hot leader capped at 50 Mbit/s and a zone down, 42,098 transfers failed. | A variant of b5ac559 | |
| 3 nodes, 512 in flight: 110,000/s, p99 12 ms | 54,200/s, 17.4 ms; 2.3 times PostgreSQL 15 | 22ab970 | Missed |
| 3 nodes, peak: 400,000/s, 18,000 per CPU-second | 148,000/s, 6,230 | 22ab970 | Missed |
| p99 twice a SET's at 2,000/s | 2.05; 2.14; 2.16 times | caa0af4 | Missed narrowly |
| Hot account near zero: p99 1.5 times that with an ample balance | 1.26; 1.28; 1.18 times | caa0af4 | Met |
| A frozen or killed node: p99 of other transfers 250 ms on a shared connection, twice quiet elsewhere | Not measured under load. One affected request was answered after 234 ms (busy). | | |
| Four dense nodes, 15,000 transfers/s: p99 2.5 times a SET's | Not measured | | |
| Pipelined SET peak no worse than 0.1 | 2.06 against 2.15 M/s, within the range of the runs, but 11% fewer per CPU-second | caa0af4 | Not distinguishable |
| 9,000 SETs per CPU-second at 3,750/s a server | 3,730, against 3,450 for 0.1 | caa0af4 | Missed |

## Backup

The goals are for dense nodes under the payment load, to S3. No run had all three. The six VMs held 6 GB each.

| Goal | Measured | Commit | Result |
|---|---|---|---|
| Request to COMPLETE in 10 s at p99, also during a rebuild, merge or scrub, and after a bulk load | Six VMs: at most 1.6 s of 29, 8 of them during a scrub; 8.0 s after a bulk load. Not measured during a rebuild. | 8d76672 | Met at a smaller size |
| The hourly cut within 1 s after the hour | Not measured | | |
| A lost site loses the last 10 s, at p99 | 5.4 s on six VMs; 6.3 s on 100 servers | 8d76672, e759173 | Met at a smaller size |
| Write p99 1.1 times that without backup | Six VMs: 58; 63 against 74; 70 ms. 100 servers: 228 ms in the barrier window against 169 without backup. | 8d76672, e759173 | Met on six VMs only |
| First copy at 150 MB/s a node | 37 MB/s on six VMs with one S3 server | 8d76672 | Missed |
| Its p99 within 1.5 times quiet | 1.7; 2.0; 1.8 times with 10 GB on one machine | a5ad399 | Missed |
| Peak within 10% with recovery points | 553; 626; 646 against 593; 605; 651 thousand SETs/s | 3d9f369 | Met |
| Uploads of 4 times the changed bytes | 2.8 times (busy, 220 MB) | f3e2045 | Met at a smaller size |
| A restore reads twice the live data | Chains of 1.1 to 1.55 times the live data; the reader read 1.12 times the stored bytes | f3e2045, 217ca8a | Met at a smaller size |
| A two-hour soak levels off | It did over 55 minutes at 500 SETs/s (busy). Two hours not measured. | f3e2045 | Partly measured |
| Backup catches up after a ten-minute outage of S3 | 5 s later (busy, 12 MiB of changes) | not recorded | Met |

## Large nodes

| Goal | Measured | Commit | Result |
|---|---|---|---|
| Rebuild at 200 MB/s | 238; 122; 117 MB/s, with 4.5 GB on one machine. A drain was not measured. | fe61ef0 | Missed |
| Its p99 within 1.5 times quiet | 14 against 18 to 28; 38 against 6 to 10; 21 against 6 to 13 ms | fe61ef0 | Missed |
| A returning node receives only what changed | Not measured; `TestNodeThatReturnsAfterLogTruncationReceivesOnlyChanges` checks it | | |
| 200 small replicas a second | 121; 163; 143 | fe61ef0 | Missed |
| Restore of dense nodes from S3 at 70% of the slowest resource; 30 TB in 30 minutes | 46; 63; 56% of the disk, with 3 GB on one machine. Dense nodes not measured, so there is no estimate for 30 TB. | f612588 | Missed |
| A failed GET is retried, and a repeated restore keeps what was staged | Not measured; `TestFailedReadIsRetried` and `TestRepeatedRestoreKeepsWhatWasStagedBeforeANodeWasLost` check it | | |
| A due key or an old id costs work in proportion to what is due | 12 ms for one key among 1.6 M (busy). Ids not measured. | eaca1e6 to 78b888c | Met for keys |
| `SCAN 0 COUNT 10` in 10 ms after 3.6 M deletions | 2 ms, but one call took 116 (busy) | eaca1e6 to 78b888c | Missed once |
| DBSIZE never scans unpaced | Not measured | | |
| A billion-key node serves 15 s after SIGKILL | Not measured. 4.3 s with 22 M keys (busy); 5.3 s with 960 MB of log. | 0a76481, fe61ef0 | |
| That node through the whole job | Load, first copy, recovery points and the soak ran, at a p99 of up to 5.5 s. Restart, restore and verify did not ([growing-node.md](growing-node.md)). | not recorded | Partly measured |

## 697fce8 against caa0af4, every run

One idle 32-core machine, the builds in turn, both under the generator of caa0af4. The CPUs waited for their host for 22 s in the first run
of 697fce8 and 13 s in the second of caa0af4, and under 6 s otherwise.

| Load | Figure | 697fce8 | caa0af4 |
|---|---|---|---|
| SET, 2,000/s | p99 | 1.85; 1.50; 1.63 | 2.07; 1.97; 1.95 |
| Transfers, 2,000/s | p99 | 8.67; 6.69; 7.92 | 4.24; 4.20; 4.22 |
| 8,000/s, ample balances | p99 | 13.1; 11.6; 12.0 | 7.98; 7.42; 9.61 |
| 8,000/s, balances of 300 | p99 | 1,971; 732; 1,477 | 10.1; 9.49; 11.3 |
| SET, 11,250/s | Per CPU-second | 3,385; 3,449; 3,452 | 3,730; 3,659; 3,791 |
| Pipelined SET | Thousands a second | 1,616; 2,371; 2,147 | 2,058; 1,923; 2,158 |
| | Thousands per CPU-second | 120; 136; 128 | 113; 114; 118 |
| 512 transfers in flight | Per second | 32,655; 37,742; 36,640 | 55,228; 52,471; 56,809 |
| 8,192 | Per second | 120,835; 135,473; 128,071 | 130,882; 124,839; 125,353 |
| | Per CPU-second | 6,413; 6,599; 6,540 | 6,090; 5,901; 5,847 |
| | Resends | 0; 0; 0 | 2,074; 4,353; 4,612 |
| 8,192, half on a merchant | Per second | 108,427; 113,063; 115,896 | 113,849; 111,377; 113,465 |
| | Resends | 0; 0; 0 | 1,210; 1,266; 1,938 |
| Three times the peak | Per second | 130,416; 140,927; 132,852 | 139,956; 120,980; 126,612 |
| | Resends | 0; 0; 0 | 120,090; 184,145; 189,806 |
| | Timed out | 698,008; 871,260; 781,545 | 832,800; 839,432; 845,967 |

- One run on a busy machine had given only 6,000/s with 8,192 in flight after admission became node-wide. On the idle machine that did not recur.
- The overload run does not separate the builds: 0.1 also keeps its peak for 4 s without a hot account. Its collapses needed a hot account or a saturated network.
- The goals were set against figures of 0.1 from another day: 98,600 transfers/s, and 4,700 SETs per CPU-second. Side by side, 0.1 gave 128,000 and 3,450.
  Against the old figures, 0.2 would have shown a gain at the peak and a loss for SETs, and neither is real.

## 22ab970, every run

Another idle machine of that size. The CPUs waited for their host for at most 12 s in a round. No operation failed.

| Transfers, 8,192 in flight, in turn | caa0af4 | 22ab970 |
|---|---|---|
| Per second | 93,307; 113,462; 123,291 | 154,081; 141,618; 147,823 |
| Per CPU-second | 4,800; 5,342; 5,766 | 6,467; 5,979; 6,225 |
| p99 | 246; 203; 119 | 92; 104; 97 |
| Resends | 14,349; 11,516; 3,965 | 774; 1,307; 711 |

The commits between them include those of [transaction-cpu-cost.md](transaction-cpu-cost.md) and a change to garbage collection, which were not
measured apart. caa0af4 was slower here than on the first machine, so the gain is 30% by this table and 18% against that one.

| Scenario | Figure | Runs |
|---|---|---|
| `payments/mix` | Quiet p99 | 8.09; 7.38; 6.92 |
| | Barrier-window p99 | 9.00; 7.85; 7.29 |
| | Writes per CPU-second | 639; 670; 723 |
| `peers/transfers` | Stillpoint, per second | 56,501; 54,174; 53,470 |
| | PostgreSQL | 24,263; 23,489; 22,908 |
| `peers/pipelined` | Stillpoint, thousands a second | 2,144; 2,097; 2,028 |
| | Valkey | 997; 993; 987 |
| `windows/writes` | p99: quiet, barrier, export, between | 5.64, 5.48, 5.86, 5.43 |
| `restore/90-shards`, 3 GB | MB/s, and the disk's | 1,453 and 2,251 |

`windows/writes`, `failures/failover`, `peers/unpipelined`, `workloads/get`, `workloads/mget` and the restore ran once. For lack of time,
`backup/dense`, etcd, the peers' snapshots, the peers with a merchant account and the plots were not run on this commit.
