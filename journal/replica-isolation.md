# Keeping one replica's trouble in that replica

## Apply backlog

A full apply queue stopped the node's log, and so every group. Options:

| Option | Outcome |
|---|---|
| Followers drop the entries of a group over its share | Each barrier at peak would cause rejections and reads from the log. Kept only as the hard limit. |
| Credits sent to the leader | A new message and new leader state. Not built. |
| **Followers withhold that group's acknowledgements** | The leader's existing limits then stop the group. Chosen. |

The scripted test found that proposals which timed out left the leader's count of uncommitted bytes, although their entries stayed
in memory. That was harmless while such a leader stepped down after a second. It no longer does while its peers are up, so they now count until they commit.

A batch is committed after the entry at which it has produced 512 KiB. An entry cannot be split and its output is unknown in advance, so
workers that each reserve part of the memory could deadlock. One worker at a time may overdraw.

## Replay and the log's index

A restart copied every unflushed entry into memory. Raft now starts at the commit index, and apply tasks read their entries from the
log. An entry counts as at least 512 bytes towards the log's size, which bounds the index without a second limit.

## Repair

A damaged replica could be removed and added again, but that needs a majority of intact replicas and a coordinator. Instead it
keeps its log and vote, pulls a state from any peer, and replays its own log from there. Transfers used to be pushed by leaders; only
the receiver knows its free space and what arrives from other peers, so all are now pulled.

The simulator, with two of three replicas corrupted, found two mistakes of mine:

- A damaged leader could pass leadership to any voter. Two damaged replicas passed it to each other 1,200 times in a minute, and neither was ever a follower for long enough to be repaired.
- I let a halted replica truncate entries that it had not applied, so that it would not block the shared log. With the intact replica down, both
  did, and acknowledged writes were gone: 6 of 150 seeds. Such entries are now moved to a new segment, unless the group has since
  taken newer commands. If they exceed a frame they keep their segments, and the log grows until the repair.

## Elections

If a leader died just after a removal committed, the removed replica could have the longest log while the others still needed its
vote. Letting non-voters campaign needs a change to the Raft library. Voters now tell each other their commit index during pre-votes.
My first scripted test passed without the fix: the case needs a leader whose own disk is slow, so that it goes on sending to the removed replica.

## Clocks

The median of the voters' clocks is not enough with one voter down: the lower of two is then one node's clock. A group's time
moves only as far as a majority demands, and otherwise follows the local monotonic clock.

## Leaders and nodes that return

Keeping a leader through overload, by counting every follower whose node is up, caused a deadlock. A leader that had missed a move
counted a node whose replica was erased, and ignored the only candidate. It now steps down on a pre-vote from a later term.

On four VMs, a wiped node received 65 MB/s while the transfers' p99 rose from about 80 ms to between 340 and 1,229. On 24 servers, a returning
zone caused a p99 of 4.3 s. In both, leaderships could return while the node still received or applied other shards, and a replica
counted as current with up to 16 MiB unapplied. Leaderships now wait for the whole node. Neither run has been repeated for this entry.

## Figures

Commit fe61ef0, three nodes on one idle 32-core machine, three runs.

| Measure | Result | Goal |
|---|---|---|
| Rebuild of a wiped node: 20 M keys (4.5 GB), 30 shards, 3,750 transfers/s for the first 30 s | 18.9, 37.0 and 38.6 s: 238, 122 and 117 MB/s | 200 MB/s: missed |
| Worst p99 of 2 s during it, after the kill's own interval, against the 10 s before | 14 against 18 to 28; 38 against 6 to 10; 21 against 6 to 13 ms | 1.5 times: missed |
| 2,048 small replicas, join included | 16.9, 12.6 and 14.3 s: 121, 163 and 143 a second | 200: missed |
| Other shards' SET p99 while one shard is flooded with APPENDs to 100 KB | 3.3 to 12.1, 1.0 to 7.0 and 1.3 to 7.8 ms; no error, no election | Twice quiet: missed |
| SIGKILL of all nodes after 30 s at 62,000 transfers/s, with 960 MB of log | Every shard serves after 5.3 s (one run) | 15 s |

In an earlier profile, a rebuild left both nodes' processors mostly idle while the sender's pacer allowed 46 to 67 MB/s. I did not
find where the other shards' delay beside a flooded one comes from. Waking another apply worker sooner did not visibly change it.
