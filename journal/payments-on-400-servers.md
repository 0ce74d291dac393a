# Payments and snapshots of 0.3.1 on 400 servers

**Problem.** [The first table of the main job](where-the-time-goes.md) used `SET`s, and showed only that payments fare worse. Before changing the barrier or the handling of slow nodes, we needed to know
which machines fail under payments, and which barrier could succeed on such machines at all. These measurements of the unchanged commit feef6fee are the baseline of 0.4.

400 servers, 92 generators and 8 SeaweedFS servers each had a 4-core VM, whose traffic passes through a user-space tunnel on its own cores. The cluster had 12,000 shards, three zones and 2 M accounts, with its default placement.
Each load ran once, in the order shown, on one cluster. The floor is `benchmarks/transferfloor`, on the same machines just before.

## Payments

| Transfers/s, and as many `GET`s | p50, ms | p99, ms | Failed | Packets/s out of a server | Cores: server; whole VM | Attempts that completed |
|---|---|---|---|---|---|---|
| Floor, 300,000 | 14 | 154; 235 in the barrier window | | 7,100 | 0.50; 1.5 | |
| Floor, 500,000 | 23 | 378; 484 | | 10,600 | 0.52; 1.7 | |
| 150,000 | 13 | 139; 133 | 0 | 6,300 | 0.78; 1.7 | 3 of 8, all checked |
| 300,000 | 21 | 1,120 | 0.1% | 8,200 | 0.86; 1.9 | **1 of 17** |
| 500,000, each on one shard, no hot account | 7 | 68 | 0 | 5,700 | 0.78; 1.7 | None requested |
| 500,000 | Lost to a timeout | | The servers committed 467,000 a second | 13,600 | 1.02; 2.4 | **0 of 12** |

The live ledger passed its check after the first three loads. **At the peak, about ten machines in a few replica sets collapsed, and the rest kept up:**

| Machines | Stolen CPU | Packets/s in | Commands/s | Commits/s |
|---|---|---|---|---|
| The median | 2% | 14,600 | 3,400 | 1,200 |
| Two slow ones | 48 and 54% | 22,000 and 25,000 | 4,800 and 5,800 | 7 and 24 |
| Their four neighbours | 9 to 14% | 33,000 to 40,000 | 8,300 to 16,900 | 50 to 330 |
| The busiest leader of the earlier load, presumably the hot account's, and its two neighbours | 10 to 13% | 43,000 to 50,000 | 7,400 to 17,300 | 70 to 370 |

Refusals bring resends, until a saturated node receives dozens of commands for each commit. The busiest leader ended with 1 leadership, and one of its neighbours with 68. The neighbours probably fall because they inherit
the backlog: on 48 servers, below, they survived an early hand-over. The floor's hot server received 17,600 packets a second, and did not collapse.

**Slow machines are few, and stay slow for long enough to act on it.** Over 173 s, 3.5% of the machine-seconds lost 40% or more of their CPU time. The same machine did so again 1 s later in 79% of the cases, 10 s later in 59%, and 60 s later in 36%.
The worst twentieth of the machines caused 75 to 91% of the time in stalls of 10 ms or more. Those lasted 13 ms at the median, 59 ms at p99 and 234 ms at most. The floor waits for slow machines, so a system that avoids them can beat it.

## Which barrier can succeed

Beside those loads, a small separate process on each server sent only the datagrams of ACQUIRE and CUT, through 20 relays. Five loaded servers took turns as its coordinator, and three consecutive members stood for a replica set,
where the real layout has up to four peers. A round succeeded if its decision and every needed hold took at most 80 ms. The server's own scheduling delay would come on top, so the counts are upper bounds. The times are medians until the decision.

| Who must hold | 150,000 a second | 300,000 | Floor at 500,000 | 500,000, collapsed |
|---|---|---|---|---|
| Every leader, as in 0.3.1 | 15 of 34; 60 ms | **0 of 39; 197 ms** | **0 of 12; 181 ms** | 0 of 23 |
| The same, each reached through two relays | 17 of 34; 55 ms | 0 of 38; 176 ms | 0 of 13; 152 ms | 0 of 24 |
| The two of each set that were fastest lately, two relays | 32 of 33; 22 ms | 27 of 38; 40 ms | 11 of 11; 27 ms | 0 of 24 |
| Any two of each set, one relay | 33 of 34; 23 ms | 30 of 37; 37 ms | 8 of 12; 27 ms | 1 of 24 |
| **Any two of each set, two relays** | **35 of 35; 12 ms** | **34 of 38; 25 ms** | **12 of 12; 15 ms** | 2 of 24 |

A second relay alone gains nothing, and a quorum gains most. No rule survives the collapse of a whole replica set, so the barrier needs the peak to be carried.

## Snapshot and restore

| Phase | Took | Limit |
|---|---|---|
| Request to COMPLETE at 150,000 a second, median of three, with their aborts | 8.2 s | Under 0.5 s |
| PREPARE; ACQUIRE; CUT; VALIDATE | 93 to 128; 30 to 38; 16 to 18; 97 to 118 ms | About 4 ms each |
| EXPORT, which the stagger spread over a second | 1.2 s | |
| COMMIT | 2.1 to 3.0 s | A log write and a PUT |
| Writes lost with the site, p99 | 13.4 s | |
| `restore --replace` of 16.7 M keys, idle; contents not compared | 23.5 s, of which 21.3 s staging | It read 2.8 GB, and 10,462 of 36,000 replicas used a checkpoint. |

## Prototypes on 48 servers

48 servers and 12 generators had the same kind of VM, with the hot account, 8 connections for each pair, a client timeout of 5 s, and a new cluster for each run of 30 s. A real-time process took 55% of the CPU time on two servers.
One client requested single attempts for 21 s. **These machines carried 1,250 transfers a second for each server with any build, so the collapse needs 2,000.** That takes an eighth of the full size's cores.

| Build | Transfers/s for each server | Failed | p99, ms | Attempts that completed | Packets/s out; server cores |
|---|---|---|---|---|---|
| feef6fee | 2,000, three runs | **Collapsed**; 0; 699 | No report; 238; 362 | 0 of 14; 4 of 7; 4 of 10 | |
| An early hand-over, and followers that hold for a late leader | 2,000, three runs | **0; 0; 0** | 266; 193; 218 | 21 of 27; 23 of 28; 22 of 22 | |
| The hand-over on f45df7fa, which sends datagrams | 2,000 | 0 | 265 | 6 of 9 | |
| The hand-over with [fixed rounds and polling](halving-the-transfer-cost.md) (E and F) | 2,000 | 0 | 243 | 5 of 5 | |
| feef6fee | 1,250 | 0 | 226 (p50 29) | 5 of 8 | 9,300; 1.10 |
| The hand-over and the followers' holds | 1,250 | 0 | 141 (26) | 23 of 23 | 9,500; 1.13 |
| The datagrams | 1,250 | 0 | 137 (22) | 5 of 7 | 8,400; 1.03 |
| E and F | 1,250 | 0 | 161 (38) | 5 of 7 | 8,000; 0.88 |

In the collapse, a neighbour of a slow server received 41,000 packets and 18,800 commands a second, and committed 293. After an early hand-over, the neighbours that were examined received 16,000 to 23,000 packets, and kept up.
The live ledger passed in every run with a report, and the snapshots were not checked. With the hand-over, resends rose to 40,000 a run, which suggests needless moves.

**Decision.** Let followers hold for a late leader, and have a slow leader hand over within about a second. Fewer packets help less than either.
