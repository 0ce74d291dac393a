# Independent promise check

Done by a model that wrote none of the product and did not read `internal/` or `cmd/`, apart from the test diffs reviewed
below. The promises come from the product's requirements and `docs/`; [docs/guarantees.md](../docs/guarantees.md) lists them with their
edges. The harness is `test/promises`.

## Method

Clients speak raw RESP and never resend by themselves, so each request is one entry of the record. Each has its own routes, and half
of them time out after 300 ms, so some keep asking a deposed leader while others already write to its successor.

| Workload | Check |
|---|---|
| Registers: GET, SET with NX, XX and IFEQ, GETSET, GETDEL, DELIFEQ, guarded TXN | Porcupine, with each snapshot and the final state as a read |
| Pipelined APPEND of unique tokens, and GET | The final value gives the order of all writes: none lost, doubled, or applied after a refusal; real-time and pipeline order |
| Guarded transfers with a journal counter, resent at random, also concurrently | Balances equal the journal in every snapshot; no negative balance; one outcome per id; visible after OK |
| Pipelines of TXN and plain commands on private keys | Replies equal a sequential execution |
| WATCH and MULTI; PX keys; SCAN | Atomic, no lost update; no early expiry, no reappearance, all expire; no omission |
| Two snapshot clients | **One instant:** the latest start of anything that a snapshot contains precedes the earliest end of anything that it lacks, reads included. FAILED is unlisted, unreadable and reclaimed. |
| Pipelined transfers on six hot accounts; several connections that pipeline debits of one account until it is empty | As for transfers; no guard fails while funds remain, and none succeeds after an earlier one failed |
| A signed, encrypted series over 20,000 imported keys, against a model | Every dump and a diff equal the model after failovers, a key rotation, deletion, retention and a scrub; increments stay under 5%; nine kinds of tampering |
| Each role, and none, on every documented command and route | Refused exactly where the docs say; no plaintext port; no secret in logs, API or repository; every pack is an age file |
| Ids resent every 100 ms with a 15 s retention; a 2 s schedule | No id is applied again early and all are forgotten; snapshots continue, misses are reported |
| Single open-loop requests to every node, with and without a snapshot and a frozen node | No write delayed by over 100 ms, no refusal, and no read that waits with the writes; see [the delay probe](#the-delay-probe) |
| A broken certificate, a renewal and a new CA; 80 snapshots over about a year of clock steps | Every port follows without a restart, and open connections stay; the list equals a model of the hourly, daily and monthly rules |
| `restore --replace` under load and a fault | Exact contents; no old read after a new one; each acknowledged write in the safety snapshot or the new generation; ids restored |

APPEND was chosen over SET for the instant check because a value then names every write in it, so writes with an unknown outcome need no search.

The checkers can fail: `TestEveryCheckerCanFail` injects 52 defects into a valid record. A `-tags nobarrier` build gave 11 instant and 104
atomicity violations in 12 snapshot requests. The faults have an effect: a server whose syncs `strace` skips never recovers from `power-loss-all`,
and a569180, which does not recognize a copied directory, loses five shards in `rollback-without-witnesses`.

## Round 1

One shared machine, 3 to 7 nodes, 16 shards; most runs kept their data in tmpfs, which is enough for process faults. Faults: kill of one, two and all nodes;
SIGTERM; freeze of one and two, stutter, and both kill and freeze past `--rebuild-after`; wipe; rollback, also while one or all others restart; lost log
tail with all restarting; torn tail; bit flips in the log and the engine; damage to any one file; one or all disks nearly full and full; drain; moves.

| Runs | Commits | Requests | Acknowledged writes | Faults | Snapshots (failed attempts) | Moves | Restores | Result |
|---|---|---|---|---|---|---|---|---|
| Mixed faults | e8cdbc3 | 2.4 M | 0.66 M | 120 | 378 (30) | 83 | 27 | Clean |
| With flushes and state transfers | 31420dc | 3.7 M | 1.23 M | 122 | 434 (64) | 160 | 44, 1 failed cleanly | Clean |
| Any file damaged | 76d93bf | 3.5 M | 1.19 M | 99 | 390 (83) | | | Finding 2 ended 5 of 6 runs; their last round is unchecked |
| Short runs, 7 nodes, rolling restarts | 31420dc to d880279 | 1.9 M | 0.71 M | 77 | 151 (18) | 61 | 11, 2 failed cleanly | Clean |

Separate machines: six 2-core VMs and a client, 32 shards, SeaweedFS as the repository. The network is tunnelled and slower than a real one.

| Run | Commit | Acknowledged writes | Snapshots (failed attempts) | Result |
|---|---|---|---|---|
| No faults | 1176aca | 43 k | 26 (0) | Clean. No refusal; slowest write 37 ms, TXN 54 ms, read 34 ms; longest hold 9 ms |
| Single faults | 1176aca | 217 k | 108 (5) | Finding 1 stopped it before the history check |
| Random: power loss of one or all, partitions, 20% loss with delay, clocks +5 h and -3 h; 53 moves, 6 restores, 2 of them under faults | 76d93bf | 252 k | 54 (16) | Clean |
| Single faults, a node 60 ms away, a slow disk, power loss | d880279 | 288 k | 96 (7) | Finding 1 again; only the timings count |
| Power loss of 4 of 6, and three times of all 6 with disks at 200 IOPS | 560318b | 38 k | 32 (1) | Clean |

| Fault | Longest time without writes | Promise |
|---|---|---|
| Kill (4) | under 120 ms, the probe's resolution | 500 ms |
| Freeze (1) | 895 ms | 1.5 s |
| Partition (2), one-way (4) | 898 to 961 ms, 871 to 1,064 ms | 1.5 s |
| One link cut (1) | none | |
| Power loss of all nodes, restarted after 1 s (6) | 2.3 to 2.6 s | |

Ten SIGTERM restarts under load gave no `UNKNOWN`, and none of the 134 appends that met a closed connection was applied.

## Round 2, after the fixes

`internal/` and `cmd/` are identical in 8b6aed6 and c2574a8.

| Run | Commits | Acknowledged writes | Faults | Snapshots (failed attempts) | Restores | Result |
|---|---|---|---|---|---|---|
| Emptied engine; 20 nodes; 24 nodes and 128 shards, which needs relays | af1f1b7 to 67730bc | 1.00 M | 109 | 194 (41) | 14, 3 failed cleanly | Clean |
| Any file damaged, 6 times the format marker | 8b6aed6 | 1.54 M | 99 | 486 (61) | 8, 1 failed cleanly | Clean |
| Full disks | 8b6aed6 | 0.20 M | 15 | 88 (4) | 3 | Clean |
| All other local faults, 3 and 5 nodes | 8b6aed6 | not printed | 53 | not printed | 8, 1 failed cleanly | Three rounds clean. Both runs were then stopped to free the machine, one in mid-round. |
| VMs, no faults | c2574a8 | 37 k | | 17 (0) | | Clean. No refusal; longest hold 5 ms; slowest write 89 ms, TXN 110 ms, read 98 ms |
| VMs: partitions, freeze, kill, loss, slow disks, clock steps, power loss of one, four and all; 61 moves | c2574a8 | 296 k | 17 | 71 (13) | 4 | Clean |

The slowest replies without faults were twice those of round 1, on other VMs. They count from the start of a pipeline of up to 10 commands.
The holds were short and reads were as slow, so the barrier is an unlikely cause; it was not profiled.
Time without writes: kill under 120 ms, power loss of one node 715 ms, partitions 851 to 1,044 ms, freeze 961 ms.

## Round 3, while the product changed

The harness gained faults that needed separate machines before. With `-isolate`, each server has a network namespace and an ext4 image.
A wrong neighbour entry drops packets in one direction. `EXT4_IOC_SHUTDOWN` without a journal flush is a power loss if the server is killed,
and a failed disk if it is not. `strace` fails single syncs, or all reads. The fault `overlapping` starts and ends kills, freezes, power losses and
partitions on any number of servers without waiting for recovery.

Twenty runs on one shared machine, on twelve commits from 653edaa to b09756d: 29 M requests, 9.6 M acknowledged writes, 489 faults, 520 snapshots
(396 failed attempts), 449 moves and 76 restores, of which 4 failed cleanly. Six runs failed, on findings 7 to 9.

## Round 4

`internal/` and `cmd/` are identical from 6783d28 to 760cb03. The fix of finding 12, 19d44ef, followed, and only the last row ran on it. The VMs' network is tunnelled, and their speeds vary.

| Runs | Requests | Acknowledged writes | Faults | Snapshots (failed attempts) | Moves | Restores | Result |
|---|---|---|---|---|---|---|---|
| 254 runs on eleven 8-core VMs, each with 3 to 7 local nodes and a random set of 39 kinds of faults; two in seven secured | 103 M | 30.5 M | 2,937 | 2,915 (2,291) | 3,049 | 714, 35 failed cleanly | 235 clean. 12 hit finding 12, one finding 13, one finding 14, and five a mistake of the harness. |
| 9 runs on one 32-core machine, with 3 to 20 nodes | 7.8 M | 2.6 M | 146 | 158 (135) | 128 | 10 | 8 clean; one hit finding 14. Two needed the restart of finding 12. |
| Six 2-core VMs and SeaweedFS, no faults | 0.1 M | 41 k | | 25 (0) | | | Clean. No refusal; longest hold 14 ms; slowest write 147 ms, TXN 194 ms, read 159 ms |
| The same, two runs: kill, freeze, three kinds of partition, power loss of one and of all, wipe, rollback, loss, slow disks, clocks 30 and 48 hours ahead | 1.7 M | 459 k | 23 | 140 (29) | 211 | 4 | Clean |
| `test/faults` for 13 minutes on each of three VMs, random seeds, one secured | 0.7 M | | 1,685 | 1,782 | | 193 | Clean |
| 19d44ef on one machine: four runs with 40 full-disk faults, and a secured one with partitions, power loss and disk errors | 4.9 M | 1.0 M | 71 | 164 (81) | 100 | 7 | Clean |

No record showed a lost, doubled or reordered write, a stale read, a split transfer, a wrong snapshot or a wrong restore. A run that stops on a fault has no
checked record. Of the restores that failed, 31 lost a staging node and 4 its disk; all kept the old contents. 18 snapshot requests gave up without an outcome.

Time without writes on the six VMs: under 120 ms after a kill, 762 ms after the power loss of one node, 992 to 1,022 ms after a freeze or a partition, and
2.4 to 3.8 s after the power loss of all (5.5 s with disks at 200 IOPS), of which 1 to 2 s were before the restart. Several faults showed no outage, probably because their node led no probed shard.
The slowest replies without faults count from the start of a pipeline, now also of contended transfers. They exceed 100 ms, but so do reads, which no barrier holds;
this run neither shows nor rules out a delay of 100 ms by a snapshot.

## Round 5, on the final code

Every row ran on 80070ec. Before it, 96 rehearsal runs on three commits and 40 runs on 7914a0a were clean; the others on 7914a0a were stopped for the last fix. The harness gained `node remove`,
`snapshot cancel`, `restore cancel` and `prune` as faults, and up to 1,024 shards.

| Runs | Requests | Acknowledged writes | Faults | Snapshots (failed attempts) | Moves | Restores | Result |
|---|---|---|---|---|---|---|---|
| 140 runs, three at a time on each of seven 8-core VMs: 3 to 7 local nodes, 8 to 1,024 shards, a random set of 43 kinds of faults; 47 secured | 54 M | 14.6 M | 1,768 | 3,382 (1,740) | 2,457 | 396, 45 failed cleanly | No violation. 132 clean; 8 of the 21 with 1,024 shards timed out (finding 15). |
| Six 4-core VMs and SeaweedFS, two runs: kill, freeze, four kinds of partition, power loss of one and of all, wipe, both kinds of rollback, loss, slow disks, clocks +30 h and -5 h | 3.5 M | 926 k | 39 | 137 (36) | 206 | 9 | Clean |
| The series with failovers, deletion, retention and scrub: 47 runs with 16, 256 and 1,024 shards | | | | | | | Clean |
| Calendar retention, three random policies; certificates and the other default tests, once | | | | | | | Clean |
| `test/faults`, four runs of 15 minutes with random seeds, two secured | 0.9 M | | 1,386 | 1,624 | | 66 | Clean |
| Simulator, 1,000,000 seeds from 25,750,000 | | 164 M | 11.1 M | 2.9 M (1.9 M) | 1.9 M | 109 k | Clean |

The local faults include 214 disk errors and stalls, 179 power losses, 88 full disks, 231 partitions and 121 rollbacks. Findings 12 to 14 did not recur.
Every snapshot request completed, apart from 421 that `snapshot cancel` ended. Of the failed restores, 29 lost a staging node, 3 its disk, and 13 were cancelled.

Time without writes on the six VMs: under 120 ms after a kill, 717 and 745 ms after the power loss of one node, 874 to 1,184 ms after a freeze or a partition that
left a majority, and 2.0 s with a disk at 10 IOPS. After the power loss of all it was 4.1 and 5.7 s, and 9.0 s at 200 IOPS, with at least 1 s before the restart.
That is longer than in round 4, on other VMs; the cause was not examined.

### The delay probe

The slowest replies of the earlier rounds could neither show nor rule out a delay of 100 ms. The probe sends one request per connection at a time, and counts from the
intended send time. A barrier lasts about a millisecond, so the probe adjusts the time from the request to SIGSTOP after each trial, and 10 to 20% of the freezes
then leave the other nodes holding until their timers fire. Those are the *stalled* barriers. The frozen node's own shards are not probed.

Slowest GET, SET and TXN in ms, on 80070ec. No request was refused, and no write was delayed by over 100 ms.

| Cluster | Attempts (stalled) | Without a snapshot | With one | With a stalled one |
|---|---|---|---|---|
| 4 nodes on an 8-core VM | 240 (33) | 12, 15, 27 | 16, 16, 26 | 5, 43, 56 |
| The same with 15,000 more writes/s | 180 (13) | 34, 36, 51 | 34, 53, 62 | 14, 46, 56 |
| 20 nodes with relays, on an 8-core VM | 120 (17) | 41, 43, 59 | 48, 52, 64 | 10, 49, 69 |
| Six VMs, 3,000 more writes/s | 40 (0) | 22, 25, 48 | 25, 30, 50 | |
| Six VMs, one of which loses 10% of its packets | 35 (5) | 67, 70, 92 | 21, 26, 51 | 17, 52, 71 |

The probe can fail. It did with these builds and settings:

| Defect | Result |
|---|---|
| A member's hold timer is ten times too long | A write is delayed by 299 ms while the coordinator is frozen |
| A read waits while the gate is closed | In the median stalled barrier the slowest GET takes 40 ms, in place of 3 |
| `--hold-timeout 90ms` with 40,000 more writes/s | A TXN takes 107 ms. Without that load the slowest takes 97 ms, so this setting alone does not fail it. |

It cannot tell a snapshot's delay from other ones, and failed twice in rehearsals on six 2-core VMs with default settings. In one trial a TXN took 121 ms and a GET 69 ms,
while no hold exceeded 12 ms; a trial without a snapshot had 161 ms. The other, with 15% loss on one node, had 353 ms and seven `TRYAGAIN` just after that node had lost
a shard, with `MOVED` replies that suggest its return. At 40,000 writes/s, a frozen node also delayed a SET on another one by 185 ms without any snapshot.
The probe did not run at saturation or above 20 nodes.

## The deployment guide and the runbook

Their shell blocks were extracted and run in one Bash session against four Debian 12 machines under QEMU's software emulation, with systemd 252, SSH, TLS,
users, signing, encryption, and SeaweedFS as S3. Only the repository URL and its credentials were replaced. That covers the installation, a rolling upgrade,
adding and removing a node, a lost cluster, a rollback and its undo, and a diverged node, made by really rolling a volume back. A kill, an abort, a reboot, a corrupt
engine and a purge behaved as documented. The *Lost majority* commands ran on a healthy cluster only; `TestRestoreOverALostMajorityKeepsASalvageCopy` has the real case.

Prometheus scraped that cluster with the documented configuration. All alert rules loaded, and all 27 queries of the dashboard returned series.
**The dashboard was not loaded into Grafana**, which neither Debian 12 nor conda-forge offered here.

## Findings

1. **S3 reads exhausted the client's ports.** One `verify` of a long series opened 326 connections. Four at a time failed with `cannot assign
   requested address`. Fixed by a larger idle pool: 73 connections.
2. **A missing `engine/marker.format-version.*` kept the node from starting**, with `database already exists and is not pristine`, in place of a
   rebuild. All other damage to one file recovered. Fixed in ac641db.
3. **The documented undetectable rollback happens as described.** C is down, A and B take writes, A is killed, B is rolled back, B and C start: they
   serve the old value. When A returns, B is quarantined and the shards serve the new value again. The system group then had no coordinator for
   the 28 s observed, in both trials, which no page mentioned. Since 31d8736 a copied directory waits for its peers, and a node that
   returns with lost writes stops. A rollback below the file system is **still missed** while all witnesses are down.
4. **A leader with a slow disk keeps leading.** At 10 IOPS its syncs stay under the 2 s stall limit, and its shards answered no write within
   300 ms for the whole 15 s, with two healthy followers. No promise covers this. Since 70f5f78 it hands over: 1.7 s in one trial, seen by one probe.
5. **A restore fails if a node is wiped and rejoins between staging and the switch** (`layout places shard 6 on node 5, which has left the
   cluster`), although every new shard has a majority; `docs/restore.md` says that it continues when a node dies then. The old contents stayed
   intact all 5 times. Fixed in eddbd56. A wipe during staging still fails the restore cleanly, as documented.
6. **A change of roles logged a user out.** `user add` salted the unchanged password again, so all open connections got `NOAUTH`. Fixed.
7. **An engine read error reached clients as a final `ERR`**, 134 times in 32 faults. A resend of a committed transfer could thus be reported as
   failed. Fixed in 46ab40c: `TRYAGAIN`, and the node stops.
8. **A stopping server answered new connections with `ERR max number of clients reached`**, which is final too. Fixed in 791c1f5.
9. **A failed write of Pebble's manifest was a panic**, with the exit status of a usage error. Fixed in bc4a76d.
10. **systemd left a crashed node down.** The unit did not restart after status 2, which is also that of any Go panic, and gave up after five failed starts in 10 s. Fixed.
11. **The runbook renamed `/var/lib/stillpoint`**, which fails on the mount point that the deployment guide advises. Fixed in both places.
12. **A completely full disk could stop the server**, with `no space left on device` for a `.spare` log segment. Ten such faults stopped no server of a569180, and
    three of c5793c9. After a restart with free space the records were clean. Fixed in 19d44ef.
13. **One node was rebuilt after a disk failure**, because its peers had seen one log frame more than its disk had. The record was clean, and it did not recur in 1,375
    further disk failures. A test of ext4 alone lost one synced block in 15,928 shutdowns. The cause of that: ext4 can report a sync as successful after its journal has failed,
    and the log did lose acknowledged frames that way. Fixed in c51b947; see [false-sync.md](false-sync.md). That the one event had this cause is an inference.
14. **Packs of a FAILED attempt stayed in two runs.** The harness did not know that a retry may build on them, and the repositories were gone. It now checks that the
    next snapshot needs such a pack, and keeps the repository of a failed run. There was a real leak, of uploads that arrive late. Fixed in cfa0543; see [late-uploads.md](late-uploads.md).
15. **A rebuild moved at most 8 replicas a second to a node**, although each held well under a megabyte. 1,024 replicas took about 130 s, twice, on a VM with one cluster, and over
    180 s on one with three. No promise bounds this, and the shards kept serving. Four runs hit the harness's 3-minute timeout, with 843 to 1,008 replicas done, and four
    the 12 minutes that each run was given. Three of the latter had passed the check of their record and were restoring; **the other five records are unchecked**.
    The timeouts were left as they are. Thirteen runs with 1,024 shards, and the one on its own VM, were clean. Not fixed: a move has about five steps, each on the
    leader's 100 ms tick, and a node receives four at a time. That adds 11 s to a rebuild of 90 replicas, whose data takes far longer. The rate is now documented.

Wrong guesses of the checker:

- The first probe followed redirects with a timeout, and showed 2.0 s for a one-way partition. That included its own visits to the cut-off node.
  It now asks all nodes in parallel.
- A minute without a coordinator hit several local clusters at once. The machine's disk had stalled (load 1,700); they recovered, and their records were clean.
- An emptied `engine/` was expected to give a new node id. A node whose log is complete replays it, which is correct.
- After the first simulated disk failure a server could not start again. `ip netns exec` had given every other server a copy of its mount, so the file system
  stayed shut down. `nsenter --net` has no such effect.
- Two SCANs omitted a shard. The logs showed that the node had lost it and led it again between two of the harness's reads. A SCAN is now checked only if its node won no election.
- The delay probe first took `hold_broken` for a stalled barrier. A member that is frozen after the others have released gives that cause too, so it now reads the others' hold metric.
- A server could exit on the failed disk before SIGSTOP reached all its threads (twice), and a follower without live peers never wrote to its failed disk (once).

Not checked from outside: ids over a real 24 hours, and AWS's own S3. One capture of 60 MB
on a secured node's interface had no key or value; the harness does not repeat that.

## Review of changed tests

| Commit | Change | Verdict |
|---|---|---|
| bf96b56 | The interrupted deletion gets more objects | As strict; it still requires the kill |
| e15c8b6 | Waits for settled leaders; an error reply no longer counts as the crash | Stricter |
| 12da05d | A simulated disk is rolled back only after it has changed | As strict |
| f4ddfec | The SCAN is repeated if a leader moved during it | As strict; a difference under stable leaders still fails |
| 34676e4 | Ports outside the ephemeral range | No check changed |
| 12058db | New check of the durable term; the orphan bound starts when a slowed sync returns | As strict: the promise counts from when the shards are available |
| 480da0a | Default client options for the load; 5 redirects in place of 30 where a write must fail | The load is stricter, the negative check was **weaker**. Restored in 4fa9433. |
| 6752dcc, ba6ca16 | `TestValkeyBenchmark` lost `incr,mset` and three quarters of its rounds | **Weaker**. Restored in 4fa9433. Its 15 s limit repeats a round only after the kill. |
| d8c6898 | The fault suite accepts a refused move while the shard is moving | Slightly looser, and right: it accepts any `invalid request`, but only while a move is listed |
| f7c4654 | A slow-member scenario joins the simulator's draw | No check changed; each seed now means another run, and the other scenarios lose a tenth of their share |
| 65fb017 | The largest upload of a series may be 0.5 of the data; the owner reports 0.3 before the commit | **Weaker.** Not a fault test; it still catches a missing jitter, whose share is about 1 |
| 2e72ebb | The pacer must reach 80 MB/s on a fast disk in place of 300, over 4 minutes in place of 1 | **Weaker.** Not a fault test; it records a deliberate loss of export speed |
| 5b462b6 | Restores the 0.3 and the 300 MB/s of the two rows above | Stricter |
| ae85a1d, 12ae967 | The wall-clock retention test goes with its code; the simulator pipelines 75% of its transfers | As strict; new tests start servers 48 hours off |
| c368234 | A malformed record may give an unknown-version error in place of corruption | Slightly looser; it is still refused |
| eddbd56, 058977c | Restores take an eighth of the simulator's seeds | The sequence workload lost a sixth of its runs, until the default rose from 3,000 to 3,600 seeds |
| 1fd59c6, c8ae509, 4897b8b, f5ced13, 0dfc9eb | More simulated operations; mutants must fail with an expected message | Stricter |
| e46244d | A simulated restore also waits for open start requests | As strict; the timeout is the same |
| 31d8736, ac859e3 | The simulated coordinator follows the product's new term rules | No bound changed |
| d43e953 | A 60 ms pin need not abort an attempt, since the hold can now extend; a new 90 ms case must | As strict |
| 7a3586f | The scale benchmark may take 10 s for each snapshot in place of 5 | **Looser.** Not a fault test |
| 5aa4665 | Waits for the killed node's exit before its restart | As strict; it now also requires the exit |
| ff91f0f | The fault suite accepts a kill that precedes the answer to its fault plan | As strict: only if the log names that kill point |
| 52288ee, d80d224, 1000900 | The poller test counts only delayed messages; the console test selects the paused node's attempt; the metrics test writes throughout | As strict |
| c18e33f | The simulator, in place of a host test, must reject the mutant of an early response | As strict |
| cfa0543 | The simulator adds late uploads, with their own 60 s bound; two unit tests expect the repeated sweeps | Stricter: the 20 s bound skips only the added objects. Each seed now means another run. |
| e691544 | Tests of shard tables follow the new staging, and compare a stored summary with its draft | As strict. Not fault tests |

Another model reviewed the corrections of the harness itself: 20eeede and e0e0b8d are as strict, and de6fc4c and 760cb03 are looser than before
but match the documented promises.
