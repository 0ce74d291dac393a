# The single runs of 373704a

[docs/performance.md](../docs/performance.md) has the methods. Semicolons separate runs, in the order in which they were made.
Later changes are not in these figures: the [resend budget](resend-budget.md), the other fixes after [the collapse](collapse-at-400-servers.md), and
[the order of increments](increments-across-an-expiry.md) (a98de6b).

## 697fce8 against 373704a

One 32-core VM, the builds in turn, both under the generator of 373704a. Its CPUs waited for their host for 29; 2; 10 s in the rounds of 697fce8, and for
37; 11; 50 s in those of 373704a, of about 750 and 970 CPU-seconds. No operation failed, and no check found a violation. One pipelined run of 373704a had 86 resends.

The three SET loads shared a cluster with the default retention, and the three open loops of transfers shared another. The warm-up was 5 s at 2,000 transfers a second,
4 s in their closed loops, and otherwise 1 s. In each cluster of transfers, the first node had reclaimed 33,000 to 84,000 ids (697fce8) or 150 to 420 buckets (373704a).

| Load | Figure | 697fce8 | 373704a |
|---|---|---|---|
| SET, 2,000/s | p99, ms | 4.52; 2.32; 2.00 | 1.76; 1.92; 1.69 |
| Transfers, 2,000/s | p99 | 9.35; 7.83; 8.59 | 4.72; 3.90; 3.49 |
| | Over a SET's | 2.07; 3.37; 4.30 | 2.68; 2.03; 2.06 |
| 8,000/s, ample balances | p99 | 18.0; 14.4; 16.9 | 8.01; 7.25; 6.31 |
| 8,000/s, balances of 300 | p99 | 759; 691; 1,381 | 13.4; 8.17; 8.17 |
| | Over ample balances | 42; 48; 82 | 1.67; 1.13; 1.29 |
| SET, 11,250/s | p99 | 5.19; 2.94; 3.31 | 3.09; 3.09; 2.52 |
| | Per CPU-second | 3,379; 3,378; 3,351 | 3,514; 3,415; 3,541 |
| Pipelined SET | Thousands a second | 1,581; 2,151; 2,090 | 1,891; 2,111; 1,860 |
| | Thousands per CPU-second | 109; 123; 122 | 114; 120; 106 |
| | p99 | 204; 63; 63 | 124; 68; 68 |
| 512 transfers in flight | Per second | 31,208; 36,144; 34,161 | 64,717; 59,969; 66,450 |
| | Per CPU-second | 3,231; 3,712; 3,444 | 4,516; 3,974; 4,442 |
| | p99 | 27.0; 21.6; 22.0 | 15.0; 15.8; 15.3 |
| 8,192 | Per second | 117,720; 122,272; 131,854 | 205,742; 181,168; 139,859 |
| | Per CPU-second | 5,655; 5,428; 5,920 | 8,372; 7,231; 6,369 |
| | p99 | 110; 108; 110 | 70; 79; 116 |

The median of the pipelined SETs is 10% below that of 697fce8, inside its range. Four pairs of 10 s at 9a94996 had a ratio of 0.99 per CPU-second.

## Scenarios

Another VM of that size. Its CPUs waited for their host for at most 12 s in a round. Scenarios that are not listed ran once, and the page has their figures.

| Scenario | Figure | Stillpoint | Peer |
|---|---|---|---|
| `peers/transfers` | Per second | 65,411; 73,556; 68,523 | 25,115; 24,728; 23,982 |
| | Per CPU-second | 4,507; 4,661; 4,477 | 1,600; 1,565; 1,549 |
| | p99, ms | 14.3; 12.9; 13.4 | 55.0; 55.6; 58.3 |

`peers/pipelined` and `restore/90-shards` were far below their earlier figures there, so each ran three more times on a third VM. The page reports all four runs.

| Scenario | Figure | First run | Repetitions |
|---|---|---|---|
| `peers/pipelined/stillpoint` | Thousands a second | 721 | 2,004; 300; 1,793 |
| | Seconds that the CPUs waited for their host, with Valkey's run | 12 | 7; 482; 68 |
| `restore/90-shards` | MB/s | 898 | 1,258; 1,183; 1,053 |
| | The disk's MB/s | 2,784 | 1,607; 1,620; 1,644 |
| | Seconds that the CPUs waited | 0.3 | 43; 14; 75 |

The first pipelined run directly followed the builds and Valkey's installation, without a `sync`. Their writeback may have slowed the log, but I did not confirm that.
The restores are slower than the 1,507 to 1,776 MB/s of [dense-rebuild.md](dense-rebuild.md), for an unknown reason.

## A discarded series

The same series first ran on 2020797, on a VM whose CPUs waited for their host for 421 to 1,749 s a round. A SET at 2,000 a second had a p99 of 15 to 43 ms in both
builds, so I discarded all of its times. The next series started only after 24 spinning processes had lost under 6% of their time.

Its worst round had 961 and 117 ledger violations, in two loads whose p99 was 5 to 9 s. With ids kept for 2 s, so late a resend is a new transaction. To confirm that, two
clusters of 68bbf47 ran side by side on two cores each, overloaded and with servers paused at random. With a retention of 2 s, all 8 runs had violations. With the default, none of 8 had.
