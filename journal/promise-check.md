# Independent promise check

Done by a model helper that wrote none of the product and did not read `internal/` or `cmd/`, apart from the test diffs reviewed
below. The promises come from the design, the interface and `docs/`; [docs/guarantees.md](../docs/guarantees.md) lists them with their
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
| `restore --replace` under load and a fault | Exact contents; no old read after a new one; each acknowledged write in the safety snapshot or the new generation; ids restored |

APPEND was chosen over SET for the instant check because a value then names every write in it, so writes with an unknown outcome need no search.

The checkers can fail: `TestEveryCheckerCanFail` injects 33 defects into a valid record. A `-tags nobarrier` build gave 11 instant and 104
atomicity violations in 12 snapshot requests.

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

## Findings

1. **S3 reads exhausted the client's ports.** One `verify` of a long series opened 326 connections. Four at a time failed with `cannot assign
   requested address`. Fixed by a larger idle pool: 73 connections.
2. **A missing `engine/marker.format-version.*` kept the node from starting**, with `database already exists and is not pristine`, in place of a
   rebuild. All other damage to one file recovered. Fixed in ac641db.
3. **The documented undetectable rollback happens as described.** C is down, A and B take writes, A is killed, B is rolled back, B and C start: they
   serve the old value. When A returns, B is quarantined and the shards serve the new value again. The system group then had no coordinator for
   the 28 s observed, in both trials, which no page mentioned. It is documented now, and **not fixed**.
4. **A leader with a slow disk keeps leading.** At 10 IOPS its syncs stay under the 2 s stall limit, and its shards answered no write within
   300 ms for the whole 15 s, with two healthy followers. No promise covers this. Since 70f5f78 it hands over: 1.7 s in one trial, seen by one probe.
5. **A restore fails if a node is wiped and rejoins between staging and the switch** (`layout places shard 6 on node 5, which has left the
   cluster`), although every new shard has a majority; `docs/restore.md` says that it continues when a node dies then. The old contents stayed
   intact all 5 times. Not fixed.

Wrong guesses of the checker:

- The first probe followed redirects with a timeout, and showed 2.0 s for a one-way partition. That included its own visits to the cut-off node.
  It now asks all nodes in parallel.
- A minute without a coordinator hit several local clusters at once. The machine's disk had stalled (load 1,700); they recovered, and their records were clean.
- An emptied `engine/` was expected to give a new node id. A node whose log is complete replays it, which is correct.

Not checked from outside: TLS and roles, signing and encryption, retention, the deployment guide's and the runbook's commands, a failed `fsync`,
and the 24-hour retention of ids.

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
