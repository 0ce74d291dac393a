# A SCAN that is complete, and the cost of ranges

## Problem

A node's SCAN covered the shards that it led at that moment. After a restart, leaderships return to the restarted node within
seconds. A client that had already scanned that node got 2,001 of 3,000 keys and no error. There was a second hole: a page was confirmed
with a quorum only if it had keys, so a deposed leader could answer with an empty page.

## Options

| Option | Result |
|---|---|
| Fail for 10 minutes after any change of leader | Not built. At 400 servers there may never be 10 quiet minutes. |
| Give each shard a fixed node, which reads it from the leader | Not built. Stock clients scan the nodes in the slot map, and that node is missing from it while it is down. |
| Every replica returns its shards | Not built. It triples the work all the time, and a moved replica is still missed. |
| **A node also returns what it led recently** | Whichever node owned a slot when the client began returns it. A quiet cluster repeats nothing. |
| **CLUSTERSCAN** | Its cursor is a string, so it can carry the next key. It needs no state and repeats nothing, but few libraries know it. |

Three cases needed more than the rule:

- **The previous leader restarts.** I first wanted it to cover all its replicas after a start. That fails if the replica was moved away
  before the restart, so the covered slots are stored in a 2 KiB bitmap. A clear bit means covered, so a torn file only repeats keys.
- **A shard has no leader.** A replica that skipped it could be elected afterwards, so it answers `TRYAGAIN`.
- **A new cluster moves a few leaderships** before it has data, and would repeat keys for its first 11 minutes. An empty shard is dropped from the
  coverage when its leadership leaves.

## Ranges

`MATCH` with a hash tag before the first wildcard is a range of one slot, as is `PREFIXSCAN`.

One SCAN call used to skip any number of tombstones. It now stops after 4,096 and returns an empty page with a cursor. `PREFIXSCAN` has no
cursor, and a short page means the end, so it cannot do the same.

## Expiry

The leader scanned a shard whenever one key was due. It now asks the engine's index for the due keys and deletes them in the same command
that advances the clock, where there used to be two kinds of command. Rounds of different shards run concurrently, since one shard that cannot commit
must not delay the others. Only two shards at a time work through a backlog without pause.

## Figures

One node with 4 processors and 1 GiB on a busy machine, all keys in one slot, timed from Python, one run each.

| | 0.1 | Now |
|---|---|---|
| Deletion of one due key among 1.6 million | 7.4 s | 12 ms |
| `SCAN MATCH` of 10 keys with a hash tag among them | 1.2 s | 0.7 ms |
| `PREFIXSCAN REV COUNT 20` among 2,000 keys; among 1.6 million | | 0.25 ms; 0.36 ms |
| `SCAN 0 COUNT 10` after 3.6 million deletions, median of five | 636 ms | 2 ms |
| The slowest of those calls | 2.2 s | 116 ms; 3 ms if they start 3 s after the deletions |
| `PREFIXSCAN` over those deleted keys | | 79 ms |
