# 400 servers did not carry 500,000 transfers a second

The machines and settings are those of [payment-load-at-scale.md](payment-load-at-scale.md): a 4-core cloud VM for each server and each of a
quarter as many generators, with tunnels on the same cores. The repository was SeaweedFS, on two VMs for 100 servers and eight for 400. Before each
load, `shard move` put the hot account's shard on three machines that had lost little CPU time, and the floor's hot server was its leader.
Latencies are in ms, and each row is one run.

## The rehearsal on 100 servers (cbbc86e)

The build had temporary histograms. Both programs used four connections for each pair of generator and server, and the floors ran for 14 s.

| 125,000 transfers/s | p50 | Barrier p99 | Floor | Packets/s per server (floor) | Snapshots; attempts |
|---|---|---|---|---|---|
| Slow nodes lead their full share | 30 | 113 | 69 | 9,850 (10,410) | 8; 8 |
| They lead less | 27 | 84 | 65 | 10,180 (10,490) | 8; 9 |
| Freeze, coordinator killed, zone down for 15 s | 36 | 123 | | | 14; 15 |

No payment failed, and all 30 snapshots passed the checker. The p99 of the worst second was 631 at the freeze, 627 at the zone's loss and 176 after its
return. Surviving the loss of a third of the servers looked like ample headroom. **It said nothing about traffic that grows with the cluster.**

A restore of 20 million keys into 75 servers took 41 s, with the S3 server that I sampled saturated at 26 MB/s. It made a request for every shard and
recovery point. Small pieces are now read in shared blocks.

## 400 servers, 12,000 shards

"Patched" is 2020797 with the first two fixes below, made while the machines ran.

| Build | Transfers/s | Outcome |
|---|---|---|
| Floor | 500,000 | Barrier p99 of 139 in 32 s, and 89 in an earlier 5 s. Quiet p99 73, median longest hold 44, 10,720 packets/s. |
| 2020797, backup off | 500,000 | **Collapse** within the warm-up of 24 s. 440,000/s succeeded, and 1.2 million requests failed. The live ledger passed its check. |
| The same cluster, with snapshots | 500,000 | **Collapse.** One snapshot completed, and then up to 427 shards had no leader. Stopped, and not checked. |
| Patched, new cluster | 360,000 | 6 s measured: none failed, p99 216, slowest 3.7 s. The live ledger passed. |
| The same cluster | 500,000 | Two snapshots completed. **Collapse** after about half a minute, with up to 178 shards without a leader. Stopped, and not checked. |
| The same cluster | 300,000 | All but one group of three nodes recovered. No snapshot completed in the last 45 s. Stopped, and not checked. |
| Patched, new cluster, two machines of that group replaced | 300,000 | The table below |

| 300,000 transfers and GETs a second | Stillpoint | Floor, directly after |
|---|---|---|
| Barrier window: p50, p99 | 20.0, 85.0 | 18.9, 84.6 |
| p99 outside it | 70 between snapshots, 146 in the 3 s before them | 59 |
| Slowest write | 316 in a barrier window, 2,755 before the first | |
| Median longest hold | 28 | 34 |
| Packets/s per server | 8,250 | 7,580 |

No payment failed. All 15 snapshots completed, 13 at the first attempt, 1.5 to 5.0 s after their request. They and one recovery point passed the checker,
in 25 s. The backup lag had a p99 of 11.1 s. This is one pair at 60% of the goal's rate, chosen after the failures above, so it does not meet the goal.

At 250,000 a second, a member was then frozen, the coordinator killed, and a zone killed for 15 s. 13 snapshots completed in 25 attempts, and the cluster
was healthy afterwards. Seven aborts named one slow node. **My timeout ended the checker at the 11th snapshot, so that run has no latencies and no verdict.**

A recovery point of that run, with 31.5 million keys, was restored into 300 servers and 9,000 shards in 35 s. There was no time left to compare it, or to
run three shards for every transfer. The same comparison found no difference for 9 servers restored into 6.

## Why it collapses

A VM saturates at 11,000 to 17,000 received packets a second, and the load alone needs about 11,000. Some of 400 are always losing CPU time to other
tenants. Once one is late by 40 ms or more, every other node and every client sends it more, and a refusal costs as many packets as an answer.

| Per second, in the second collapse | Saturated node | Healthy node |
|---|---|---|
| Cores: the server; the whole VM; lost to the host | 0.9; 3.1; 0.6 | 1.1; 2.6; under 0.2 |
| `TRYAGAIN` replies | 8,000 to 17,000 | 400 |
| Transaction packets sent | 800 to 9,600 | 6,400, about twice the usual number |

| Amplifier | Evidence | Change |
|---|---|---|
| Each node pinged a silent peer every 40 ms | By the code, up to 10,000 a second | One a second on an open connection |
| The generator resent every 50 ms for 10 s | 14.6 million resends | Exponential backoff. The table above is from after this change: an open loop still multiplies the load. |
| Undecided attempts and their intents are asked about without a limit | The doubled packets of healthy nodes. 104 shards still had no leader 8 s after the clients had stopped. | A token bucket for each destination, added later ([resend-budget.md](resend-budget.md)) |
| Probes of a saturated node timed out, and counted as dead links | 29 and 46 dead links, and nodes that led 57 to 67 shards | Links of a saturated node are ignored. |
| Nodes were marked CPU-bound in turn | 84 of 400 | At most a tenth |

The first two changes together delayed the collapse and confined it to fewer shards. **No other change has run at this size.** A node that aborts
three barriers still passes all of its leaderships to its followers, and in an aligned layout there are only two of those.
