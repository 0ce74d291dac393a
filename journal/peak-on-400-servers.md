# The peak load on 400 servers

## Questions

One machine cannot answer these: its loopback costs a tenth of a tunnel's packet, and 32 cores carry a sixtieth of the load.

1. Do admission, placement by load, checksum rounds, start claims and checkpoints work where packets are the limit, and some machines are slow?
   The smallest cluster for that has 48 servers: from 40 on, the hot account has its full rate.
2. Do 400 servers carry 500,000 transfers a second, with snapshots and through faults? [100 servers did not predict that](collapse-at-400-servers.md).
3. Added after the first run below: does that load hold once the connections between the servers are open, and which rate holds otherwise?

## Method

Each server and generator has a 4-core cloud VM, whose traffic passes through a tunnel on its own cores. **Under load, the median VM lost 0.2 to 0.8 cores to other
tenants, and the worst 2 to 3,** and which ones were worst changed within a minute. Earlier entries had better machines, so compare only with the floor in the same table.

1. Start the servers with `--memory 8GiB --transaction-retention 15s` in three zones, and `init` 30 shards for each. Nothing is placed by hand.
2. The repository is SeaweedFS: one master and filer, and a volume server with an S3 gateway on each further VM. Grow four volumes on each first.
3. Every VM sends each other one a datagram every 15 s, because these tunnels close when idle. It also samples `/metrics`, `/proc/stat` and the tunnel's counters each second.
4. Run `bench --workload payment --series-interval 1s --check-points 1 --instances N` on the generators, and `transferfloor` directly before or after.
   On 48 servers, `--connections 8` and `-lanes 8` give each client connection the traffic that it has on 400.
5. Faults: SIGSTOP for 2 s; SIGKILL of the coordinator; a power loss in one zone that drops unsynced writes; a second `bench` at the same rate for 10 s. Servers restart after 5 s.
6. After `restore --replace`, `GET` every key of the snapshot, and compare the sum of all `DBSIZE`s with its count. Without the restore, this found 1,938 differences in a local trial.

Latencies are in ms. Packets are those that servers send, and CPU time is that of their processes. Each row is one run.

## 48 servers, before the new admission (8f7a06f)

| Run | Transfers/s | p50 | Barrier p99 | Failed | Packets; µs per transfer | Snapshots; attempts |
|---|---|---|---|---|---|---|
| Floor | 60,000 | 43 | 460 | | 8.2; 350 | |
| Floor, `-udp` | 60,000 | 27 | 353 | | 6.6; 360 | |
| Floor | 40,000 | 25 | 152 | | 9.5; 480 | |
| No fault | 60,000 | 71 | failed | **127,820** | 7.4; 842 | 6; 11. All passed the checker. |
| No snapshots, `--batch-interval 2ms`, 10 s | 40,000 | 34 | 274 overall | 0 | 8.9; 1,028 | |
| The four faults, with power lost on three | 40,000 | 38 | failed | **73,558** | 8.1; 998 | 14; 21. Only the live ledger was checked, and passed. |

Admission caused the failures. A VM that loses two cores takes 120 ms for a write at any load, which admission took for overload. One such node was offered 833 transfers a second, and committed
40 to 270 for 45 s while it refused up to 14,600. At the same latency it later committed 1,500. The whole cluster committed 80,000 a second in the burst.
Also, the four marks for CPU-bound nodes stayed for minutes on nodes that had recovered.

`restore --replace` of 1.9 million keys took 8.0 s, of which 1.2 s followed the fence. Checkpoints served 2,428 of 4,320 replicas, and no key differed.

## 48 servers, with it

The runs on 48 and 400 servers from here on had early versions of the new admission. **The released one has run on no more than 16 servers.**

The build is 281a83b, which has datagrams and the fast path of replication, plus the first versions of the new admission and marks.

| 60,000 transfers/s | p50 | Barrier p99 | Failed | Packets; µs per transfer | Snapshots; attempts |
|---|---|---|---|---|---|
| Floor, `-udp` | 31 | 108 | | 6.5; 410 | |
| No fault | 41 | 406 | **7,868** | 6.8; 918 | 8; 10. All passed the checker. |

The first 33 s had up to 95,000 refusals a second, and all the failures. The hot account's leader sent 12,400 probes a second, as a mean of the whole run. Afterwards almost nothing was refused.
Placement gave one node 66 leaderships. A member's part of the checksum took 111 ms at the mean, during the export, in snapshots of 4.4 to 5.8 s.

## 400 servers, from a cold start

The same build, with 90 generators: no more than 500 machines were available, which also excluded the run on 1,000. `init` took 5.3 s.

| 500,000 transfers/s | Result | Packets; µs per transfer |
|---|---|---|
| Floor, `-udp`, 10 s | p50 88; p99 1,190 in the barrier window and 1,251 outside; median longest hold 355 | 6.8; 370 |
| Stillpoint, stopped after 26 s, not checked | **Overloaded from the first second.** It committed 307,000 a second, with 3.1 million `TRYAGAIN`s and 10,000 `UNKNOWN`s. Nine attempts at a recovery point aborted. | 15.9; 1,372 |

Even the floor's holds were four times the longest that the barrier allows. In the first two seconds, each server sent 14,800 packets a second, and 20,000 transfers a second timed out. My guess is that
80,000 pairs of servers dialled then. Resends sustained the overload: a server received 17,000 packets a second, and two fifths of the transaction messages went over TCP again.
Unlike 0.2, the cluster kept its leaders: at most 30 shards had none, in one sample, and otherwise at most 3.

The next `init` found only 399 servers, and my script then skipped all further runs on those machines.
The script had restarted one server while its killed predecessor still held the port.

## 400 servers, with open connections

These are other VMs, and the build is 9e66c29 plus a later version of the new admission. Each row has a new cluster, which first served 40,000 transfers a second for 8 s.
**No floor ran on these machines.**

| Offered | Result | Packets; µs per transfer |
|---|---|---|
| 500,000, stopped after 22 s, not checked | **Overloaded.** It committed 444,000 a second, and 463,000 to 502,000 in the last 10 s, with 1.5 million `TRYAGAIN`s and 6,600 `UNKNOWN`s. Nine attempts at a recovery point aborted. At most 11 shards had no leader. | 10.2; 824 |
| 300,000 for 222 s, with `--snapshot-interval 300ms` | p50 24; **p99 161 in the barrier window, against 92 when quiet. 2,258 requests failed.** 15 snapshots, one recovery point and the live ledger passed the checker, in 73 s. | 8.0; 986 |

So the dials were not the only cause. At 500,000, the worst nodes received 40,000 to 48,000 packets a second, mostly from clients, and committed under 50 transfers. The median node's writes took 150 ms.
Refusals were falling slowly when my script gave up; a longer run might have recovered. No rate between the two was tried.

At 300,000:

- The 15 snapshots took 33 attempts, and 6 succeeded at the first. The longest hold had a median of 52 ms and a maximum of 73. Most of the 12 aborts that I read were hold timers, which fired after 25 to 60 ms.
- A snapshot took 5.2 to 17.1 s, where I had expected 5.5, and the backup lag had a p99 of 27 s. In 13 of them, the rereading of pieces ran into its limit: COMMIT took 8.4 to 9.0 s, and EXPORT 1.1 to 2.3.
  My script canceled the other 15 requests to leave time for the checker.
- A member's part of the checksum took 199 ms at the mean: 1.5% of the median snapshot's 13.3 s, and 4% of the fastest. No run without it was compared.
- The leaderships never settled: 12 to 55 elections a second, 335 placements by load, and 0 to 62 leaderships on a node. All 40 marks for CPU-bound nodes were in use.
- A server sent 5,960 packets a second: 2,600 datagrams, 1,650 to clients and 1,570 for Raft. With 0.2 it sent 8,250.

**0.2 did better at this rate:** a p99 of 85, no failure and snapshots within 5 s. It had its hot shard placed by hand, and other VMs, so this does not show whether 0.3 is worse.

The machines' time ended while `restore --replace` of the first snapshot was running; it had not finished after 35 s. **The faults and the comparison did not run on 400 servers.**
Starting 500 machines takes six minutes, so the port conflict above cost them.

## 16 servers, with the released admission

Question: on machines that lose CPU time and pay for each packet, does the admission of the release fail payments at the customer's rate for each server, without a fault or after the four faults?
Sixteen servers are the fewest that use datagrams. The remaining machine time allowed no more.

The method is the one above, with four generators, `--connections 3` and 20,000 transfers a second. The median VM lost 0.4 to 1.0 cores, and the worst 2.5.
The faults run in one load of 129 s, with the power lost on two servers. The build is f4a215d.

| Run | p50 | Barrier p99 | Failed | Packets; µs per transfer | Snapshots; attempts |
|---|---|---|---|---|---|
| Floor, `-udp`; only 14 of the 16 servers reported | 41 | 231 | | | |
| No fault | 54 | 199 | 0 | 5.9; 839 | 12; 12, of 1.4 to 2.7 s. All passed the checker. |
| The four faults | 56 | 4,407 | **13,952**, and 30 of the burst | 5.7; 814 | 23; 28, of which my script canceled two. All passed the checker. |

The freeze and the kill of the coordinator failed no payment. The failures followed the power loss, on the leader of the hot account, which had lost 2.3 of its cores. Its first refusals lowered its
target delay, and its limit fell from 466 to 7 transfers although the delay stayed at 0.2 s. For 8 s it committed 22 to 310 of 2,000 a second, and refused up to 35,000 resends. It then recovered unaided.

`restore --replace` of 345,000 keys took 6.0 s, of which 1.4 s followed the fence, and no key differed. The shards were so small that only 113 of 1,440 replicas used a checkpoint.

A second run, on other VMs, had the [floor of the usual rate](flow-control.md) (eb2595a). The worst VM lost up to 2.9 cores.

| Run | p50 | Barrier p99 | Failed | Packets; µs per transfer | Snapshots; attempts |
|---|---|---|---|---|---|
| Floor, `-udp`; 14 servers reported | 27 | 98 | | | |
| No fault | 133 | 5,591 | **3,124** | 6.1; 812 | 12; 17, of 1.9 to 9.4 s. All passed the checker. |
| The four faults | 59 | 271 | 0, and 3 of the burst | 5.9; 775 | 23; 27. All passed the checker. |

The failures without a fault fell into 9 s in which two servers had 0.9 to 1.6 cores left and syncs of 20 to 38 ms. No limit of theirs or of the hot leader fell below 188, and the hot leader
kept committing at least 850 a second, so the collapse of the first run did not return. One run of each build cannot show that the floor caused the difference, in either direction.
The restore took 5.4 s, and no key differed.
