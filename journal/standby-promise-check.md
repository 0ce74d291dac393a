# Checking the standby's promises

## Problem

The [standby](../docs/standby.md) had only its author's tests, with injected errors in place of partitions. This check was written by a model that wrote none of that
code. It read the documents and the code, and then recorded the clients of both sites. The checker is not in the repository; the fixes added their own tests to `test/standby`.

## Method

Each scenario runs unchanged programs in its own network namespace: sites of 1 to 16 nodes and 2 to 131 shards, on directories or SeaweedFS.

| Question | Choice | Why not the alternative |
|---|---|---|
| Load | `bench --workload payment` at 150 to 1,000 transfers a second, beside recorded clients: two writers on each site, a reader on each node, and two writers that resend each id to either site | `bench` alone talks to one site. |
| Which transfers does a cut have? | Each sets a key that names its accounts and amount. The balances must equal the sum of those keys. | A total cannot show a transfer that is lost or applied twice. |
| Partitions | nftables drops the packets of one node's connections, or only their replies. | Dropping only the initiator's packets let the other side's data through. That hid the second fault below in two runs. |
| A failure at each step | The coordinator is killed, paused or loses power when it logs its nth change of the site's state. | Fault points need another build. |
| Power loss | An ext4 image is shut down without flushing its journal. | A kill keeps unsynced writes. |

## Promises

| Promise | Check | Result |
|---|---|---|
| Never two primaries | No request that the former primary receives after the new one's first reply is served. In a promotion, no reply of the former one is later than that. The former primary runs, is paused, is split, restarts, or starts from older disks. | Held |
| A promotion serves one cut, with its ids | The reported cut is balanced and closed under real-time order. It equals the new primary's first snapshot in all keys that were not written since, and in `TXNSTATUS` of about 500 ids, which include the last 300. | Held |
| It takes at most 20 s, and a snapshot 10 s | Timed where no coordinator fails | 12.5 to 16.6 s, and at most 3.9 s |
| Either coordinator may fail | Ten state changes of a switchover, and those of detach, start, promote and failback, each with the three kinds of failure; random faults at both sites | Held |
| A switchover loses nothing | The final cut has every acknowledged write, and every refused id. | Held |
| It pauses writes for at most 3 s | The longest time without an acknowledged write | **Missed on a slow disk**; see below |
| Failback | No whole copy. The safety snapshot and `feed` have each acknowledged write that the promoted cut lacks. | Held. If a shard has no majority, they are only in a salvage copy. After a restore that began before the promotion, they are in its safety snapshot. |
| Following | A switchover after each of: a restore, a revert, a prune, `shard recover`, the replacement of all nodes, an upgrade from 0.2.1, and rotations of the signing key, the recipient and the CA | Held |
| No PARTIAL cut | The primary restores a salvage copy. | The switchover is refused, and the promotion serves the last COMPLETE cut. |
| Lag | 100 samples at 500 transfers a second; ten compared with the oldest write that the applied cut lacks | p99 1.85 s, true within 0.05 s |
| Ids are kept | Asked for every second, through four switchovers, with a retention of 20 s | Held |
| The primary serves with either source of a lease, and stops without both | 14 s without each, a failover without the repository, restarts without the standby | Held |
| A dead standby pins nothing | Its cut is pruned. | Held |
| Role, lag and the drill | `status` and the metrics of both sites; the runbook's blocks, with a CA and a user for each site | Held |

The last whole run, on ceab31a4, had 41 scenarios, 80 switchovers, 27 promotions, 21 failbacks, 161 injected faults and 478,906 recorded requests, of which 124,124 were acknowledged writes.
One check failed in it, a pause of 3.74 s. A run on 201e018e was stopped after 17 scenarios, all of which passed, with pauses of at most 1.06 s.

The checker rejects a record with a late reply of the former primary, a lost write, a partial transfer or a key of another cut. On dfd35dad it also finds
[bug 1553](bugs/1553-former-primary-went-behind-its-final-cut.md), which the simulator had found first.

## Faults of the product

All were shown on dfd35dad, and are gone in ceab31a4. Reading the code or the runbook found each. The failures at each step and the random ones found none.

| Fault | Trigger | Fix |
|---|---|---|
| [Acknowledged writes were lost](bugs/1550-restore-during-switchover.md) in a later switchover, and a restore reported COMPLETE that the new primary lacked. | A restore starts within a second of a switchover. | 6cfaf531 |
| [Two primaries](bugs/1551-primary-lost-its-registration.md) | The system group is re-formed from a node that missed `standby start`. The primary is then cut off, and the standby promoted. | dc349093 |
| [Two primaries](bugs/1552-promotion-never-recorded.md) | After `--source-stopped`, the new primary gets another standby. The old site returns, and its errors advise `standby detach`. | dc349093 |
| No site served, for good. | A standby with a lost shard is promoted. It could be neither detached nor recovered. | dc349093 |
| No site served until a repository returned. | A switchover while the standby reaches only one of the two repositories | 6cfaf531 |
| The primary refused 70% of the requests until its standby returned. | Two of its three nodes restart. | 6cfaf531 |
| A promotion took 21.6 s. | The primary's repository hangs after it has recorded the promotion. | e61386d7 |
| The drill failed in its first line. | Each site has its own CA. | The runbook |

## The pause of a switchover

On a machine whose disk and cores were shared with other tests, 6 of the first 81 timed switchovers exceeded 3 s, by at most 0.74 s. In 24 switchovers at 1,000 transfers a second,
an unrelated file was synced meanwhile. The pause was 2.6 to 3.2 s in three, in which that sync took up to 0.15 to 0.2 s, and 0.06 to 0.43 s in the others.
The fence, the final cut, its application and the changes of role are each durable before the next begins, so a slow disk is the likely cause. It was not varied on purpose.

## Faults of the check

- It first required that a restore and a switchover never both succeed. A restore may end before the fence. It now requires that the new primary has the restore exactly if that succeeded, and still fails on dfd35dad.
- It first required that a restore fails if a promotion overtakes it. Nothing promises that, and the replaced writes are in the restore's safety snapshot.

## Not covered

- Delay between the sites, the primary's p99, the rate of catching up, and more than about 600,000 keys. [performance.md](../docs/performance.md) has the measured figures.
- Clocks that differ in offset or rate, Amazon S3, full disks, the console and the alerts.
- An upgrade while a standby is registered, since no earlier release has one. Both sites were only restarted node by node.
- By the code, two primaries remain possible if a primary loses its registration, as in the second fault, and does not reach its repository at any time before the promotion.
