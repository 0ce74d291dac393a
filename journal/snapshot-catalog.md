# The catalog: commit, recovery and garbage collection

## Problem

A snapshot has up to 16,384 chains of up to 64 pieces. A successor must be able to finish a decided one,
the system group must stay small, and no object may be deleted that a snapshot needs, even by a deposed
coordinator that keeps running.

## Commit

| What the decision contains | Verdict |
|---|---|
| All pieces | Tens of MB through the system group for each snapshot. |
| The hash of a staged copy of the manifest | Uploads the table twice. |
| The manifest itself, 500 B, which names an already uploaded shard table | Chosen. |

A snapshot costs four catalog writes: start, cut, decision, COMPLETE. Each puts only the changed documents.
The catalog is 249,847 bytes after 500 snapshots and 252,445 after 10,000, with one failed attempt for
every ten (`go test ./internal/catalog -run Bounded -v`; the state machines are real, the I/O is not).

A decided attempt is never failed by a timeout. A hung write of its manifest can land later, and the
snapshot would then be both FAILED and listed. The request is answered after 20 s with the state
COMMITTING instead. Only if the repository answers that the staged table is gone does the attempt fail, and
a deletion record then hides any late manifest.

**Bug found by the simulator** (10 of 15,000 seeds): a deposed coordinator logged and counted an attempt as
FAILED, after its successor had published it. Clients were not affected, since their answers come from the
stored catalog. Reports now wait for the store too. The rule: nothing leaves the manager on the strength of
its working copy, whether an answer, a log line or a deletion.

The coordinator's CPU for one snapshot of 1,000 members and 16,384 chains of 56 pieces, on a shared machine
(`go test ./internal/snapshot -bench Commit -cpu 8`):

| Step | Time | Traffic or allocation |
|---|---|---|
| Encode the members' bases | 0.8 s | 33 MB sent |
| Decode the members' chains | 1.6 s | 38 MB received, 595 MB allocated |
| Stage the full shard table | 1.6 s | 852 MB allocated |

That is 7% of one core at a snapshot a minute. Members could report only the new end of each chain, which
would remove most of the second row. It was not built: the coordinator would splice chains, and a splice on
the wrong base is a wrong snapshot that passes every checksum.

## Garbage collection

| Option | Verdict |
|---|---|
| Reference counts in the catalog | Grows with the number of packs. |
| Mark and sweep over all manifests | Built first. It reads every shard table for each deletion, and one unreadable manifest protects everything older. |
| Ask only the first remaining snapshot after the object's attempt | Chosen. |

The third is valid because a snapshot builds only on the one published just before it: once a pack is
dropped, it never returns. A sweep reads one table for each gap in the series. The price is that deleting
the newest snapshot makes the next one full, where falling back to an older base would save a copy.

A sweep is told the oldest attempt that may still publish, and the base of the running attempt, which it
must find in its listing before it deletes anything. That makes the sweep of a deposed coordinator harmless.
The simulator runs sweeps step by step beside snapshots, deletions and failovers, and checks every listed
snapshot after each deletion: 15,867 deletions in 15,000 seeds.

## Reuse against reclamation

A retry should build on finished pieces, and a failed attempt's files should be gone in 20 s. Both cannot
hold for one file. Pieces are kept only if the failed export had done 64 MiB of work and a request is still
waiting; the sweep later removes what no manifest refers to. The list of reused pieces is in memory, so a
change of coordinator loses it.

Reclamation repeats every 3 s for 10 s, because a member that missed the abort uploads until its 8 s lease
ends. With a different directory on each node the coordinator cannot see the files at all, so it asks their
writers to delete them.

## Scrub

A damaged snapshot is hidden and not deleted. If FAILED meant garbage, one bad mount could make the next
sweep erase the only copy of every other shard.
