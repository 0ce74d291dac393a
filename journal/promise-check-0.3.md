# The promise check of the 0.3 release

## Problem

The [last check](promise-check-of-0.2.md) predates checkpoints, `feed`, `revert`, declared identity, datagrams, the Raft fast path and evidence files.
This one was made by a model that wrote none of the product's code. It listed the promises of [guarantees.md](../docs/guarantees.md) and of the other user
pages, read the changes since 7d3558d, and ran unchanged programs as separate processes on one machine. The standby has [its own check](standby-promise-check.md).

## Checkers

Apart from `test/promises`, they are not in this repository. None imports product code.

| Name | What it records and checks | Shown to fail with |
|---|---|---|
| History | Every request, reply and cut, with a network namespace for each node. A search finds one order of all replies, cuts and restores. Transfers set one journal bit each. | Altered replies and cuts |
| Incidents | Payments whose parts each increment a marker, during operator commands and faults. After each command it checks the live state and a new snapshot. | A dropped marker, a wrong expected value, a dropped line of the feed |
| Copies | The balances that every server answers, and a hash of every file of the repository | An added file, a wrong expected balance |
| Limits, prefixes | Each request at and above its limit; 38 commands on foreign keys | An altered value, a user without prefixes |
| `test/promises` | [The black-box check](../test/README.md#the-black-box-check) | `TestEveryCheckerCanFail` |

## Promises

| Promise | How it was checked |
|---|---|
| P1, linearizable keys, refusals, `MULTI`, `WATCH`, pipelines, scans | History on 5 and 16 nodes, and on 7 with five replicas, under kills, freezes, wipes, resets and partitions. Power losses on ext4 images. Random pipelines against a sequential model. |
| Transactions, ids, `TXNSTATUS` | History, also with a retention of 30 s. Each status is compared with the replies to all sends. |
| Datagrams change no reply | History on 16 nodes, also with TLS. A relay blocked, lost, duplicated, delayed, corrupted or limited the size of UDP packets. With only those faults, no write was `UNKNOWN`. Also: growth from 15 to 17 nodes, IPv6 and wildcard addresses, a taken port, invalid datagrams and firewall rules. |
| P2, P3, P6, P7, selectors, retention, holds | Every cut of History is dumped, and placed in its order. |
| P4, P10 | The delay probe with `-assert-delays` |
| P8, placement by load | Snapshots on 16 nodes, of which two share a core with busy loops, under 45,000 skewed requests a second |
| P5: restore, undo, cancellation, salvage | History with a restore about every 8 s. Incidents, also with bits flipped in the checkpoints of one or two nodes. |
| Scrubs after a restore | A cut with a damaged base was restored from checkpoints. It was unlisted unasked, and the newest cut became intact. |
| Shard recovery, evidence files | Incidents on 5 and 16 nodes. A quarter of the payments had 30 KB, which left up to 1,619 files with only evidence. |
| P9, S3, signing, encryption, auditing | Incidents on SeaweedFS, including a lost site. 240 alterations of a repository. `diff`, `get`, `sum` and `changes` are compared with dumps. |
| `feed`, `snapshot serve` | The keys and ids at each cut are compared with its dump and journal, across restores. |
| `revert` | Killed and repeated, beside faults and concurrent writes |
| Rolling restart and upgrade | History, from 0.2.1 forward, back and forward again, and from 7d3558d forward, under faults and restores |
| Earlier releases open whole | Incidents from clusters of 0.1.0, 0.2.0, 0.2.1 and 7d3558d that were stopped or killed under load. Their snapshots keep their digests, and restore. |
| Declared identity | Forks of disks from a restore, a deletion or a half-rolled upgrade change no file of the original, even in a shared repository. Adopted clones, disks from before an upgrade and excluded majorities give no outdated answer. |
| Wrong clocks | One node at a time was 2 s to 30 h off, through `/debug/faults`. |
| Membership, disks, limits, roles, key prefixes | Incidents and `test/promises`; keys of 16 KiB and values of 4 MiB through every reader; 3,175 requests by role |

## Runs

While the checkers were being written, History made 12 runs on dfd35dad and 8dae0058, on four cores: 687,228 operations on key groups, 248,818 transfers and 733 cuts.
Incidents, the delay probe and the other runs under load used the same two commits. The checks of copies and of the two fixes ran on bc9a2962, without load.
**These figures do not cover later commits,** which changed admission, catch-up and the redo of copied shards.

## The run on the release

All 47 parts ran together on 78df8a2, on 32 cores that two other checks shared. 39 passed, among them the seven that show that a checker can fail. A model that had not written the checkers traced the other eight.

| Parts | Result | Cause |
|---|---|---|
| Four on killed clusters of earlier releases | No result, then passed by themselves | A second run of the same parts used their directories. |
| Two on S3 | No result twice, and passed one at a time | SeaweedFS failed its requests whenever both ran together. My guess is that the two servers shared a socket file. |
| Wrong clocks | **1 violation** in 72 cuts | A cut lacked a write that was acknowledged 0.7 ms before its `cut_start_time`, and equals the state directly before that write. The coordinator's clock was 2 s off, so the cut was dated by its estimate of the majority's clock, in milliseconds. The checker allows no error. The guarantees now state that limit. |
| Rolling upgrade from 7d3558d, under lost datagrams | **1 violation** in 58,548 operations | A `GET` missed a transaction that another key had shown for 41 ms, and that was acknowledged 6 ms after the `GET`. That is the documented limit of separate reads. The checker ordered the `GET` behind a failed transaction, whose reply shows nothing of that key. |

Both violations were judged from their records. The checker was not changed, and these two parts were not run again.

## Finds

They came from reading or from a setup step, and not from random faults.

| Find | Result |
|---|---|
| `revert` took the time from one node. With a fast clock there, it [skipped a deleted key](bugs/1600-revert-trusted-one-clock.md) and exited with 0. | Fixed in 2e1c9c60 |
| `restore --public-key` needed `--repository`, against its help. | Fixed in ebd4da56 |
| `node fork --json` printed no JSON. | Fixed |
| By reading: the redo took the longest copy of a write set for the complete one, but a copy without writes has a digest, and a whole one has none. With a nearly full disk and very short keys, it could report a transaction as partial that it could complete. | Fixed |
| `feed` refuses to start at a snapshot of 0.1. | Stated as a limit |
| A copy that refuses to start still releases `engine/reserve`. | Left: the file holds no data, and a start on a full disk needs the space first. |

## Errors of the checkers

Each failure below was traced to the checker, which was then changed. Nobody else has reviewed these changes.

| Failure | Cause | Change |
|---|---|---|
| An attempt failed with `coverage` | A shard needed a full copy after a move, as documented. | It is permitted with that reason, in runs with moves. |
| 602 violations with wrong clocks | The checker trusted a restore's `start_time`, which was an hour ahead. | It uses the times of its own command. The same record then passed. |
| `EXEC` returned null after a refused `WATCH` | The model expected it to run unguarded. | It must not run. |
| `shard recover` was refused | Replacements answered at the lost nodes' addresses. | The checker gives `--stopped-nodes`. |

Three recoveries left partial transactions, and reported each. Only one run logged their shapes: all had four shards, and had lost the three that kept their writes, which is a documented limit.

## Not covered

Separate machines, real disks, large shards, Amazon S3, and runs long enough for merges or the retirement of evidence. `feed --follow`. The bounds of 500 ms and 1.5 s for a failover: only outages of over 3 s
failed a run, and only without kills. The slow marks of starved nodes: a node became CPU-bound and leaderships moved, but too few attempts aborted to mark one. Volume snapshots within a rolling upgrade.
