# Rolled-back disks, divergence and wiped nodes

**Problem.** C is down, A and B take writes, A is killed, B's directory is rolled back, and B and C start. They served the old values, and when A
returned the system group had no coordinator. To B and C this looks like a bare majority with intact disks, which must start unaided.
Every test named here failed on the old code.

## Telling a copy from the original

| Evidence | Verdict |
|---|---|
| Change time of a file | `chown -R` and `chmod -R` change it, and container platforms run those at every mount |
| Inode number | Reused after a deletion, and unstable on some file systems. Kept as the fallback. |
| A birth time after the modification time | Needs no record, but a clock that steps back would make an original look copied |
| **A file that records its own birth time, created anew at each start** | Catches `cp`, `rsync` and old contents written over the file. A rename keeps it. |

A copy is not refused, because moving a node to a new disk is legitimate. It waits until every node that shares a group with it, and a majority of
the system group, has compared log positions. Nodes answer while they wait themselves, so a stopped cluster starts from copies.
I considered letting the system group's record stand in for an absent peer. That record is up to 50 s old at 1,000 nodes, so it proves nothing.

The override is the deletion of a file and not a flag, because a flag stays in the unit file. Two copies that had also changed their addresses would have
waited for each other forever, so a waiting node registers its address and stays `DOWN`.

A rollback of the block device keeps birth times, and stays undetectable while the witnesses are absent.

## When the holder of the lost writes returns

Raft ignores the part of an append that precedes the commit index, so A and C kept different committed entries without any error.
Their topologies could differ under one version too, which probably explains the missing coordinator; I did not confirm that.

Both histories have acknowledged writes, so no automatic choice is right. The one that clients have seen last continues, and A stops with its data.

| Option | Verdict |
|---|---|
| B's log sequence alone decides | It cannot tell a harmless rollback, after which B must go, from a diverged one, after which A must |
| A discards its conflicting replicas and rejoins | It erases the only copy of acknowledged writes, and hides the loss |
| **Compare committed indexes and terms, at start-up and in each append that overlaps applied entries** | A violation of a Raft invariant, so it has no false alarms |

Terms alone are not enough: B has forgotten its votes, so both histories can use the same term at the same index. A node that holds an election while
its unchecked peers form a majority with it therefore first jumps to a term equal to its start time in milliseconds. Seconds would collide when two
such starts follow each other closely. It costs one more election round after a bare-majority restart, and 6 bytes in place of 1 for each encoded term from then on.
The jump broke the simulator's model of the coordinator, which kept the Raft term in 24 bits.

The check at start-up runs before A sends any batch, so B is not quarantined and the cluster keeps serving (`TestHolderOfLostWritesRefusesToRejoin`).
A frozen A skips it: its first batch quarantines B, and C's first append stops A (`TestRunningHolderOfLostWritesStops`). That is loud, but
costs the majority. `node dump` reads the lost writes from A. It applies the whole log, because the logged commit index lags the last acknowledged write.

## Wiped nodes

| Case | Old result | Change |
|---|---|---|
| The only voter is wiped, joins only itself, and `init --replicas 1` runs | A second cluster, with a new id, answered as empty at the old address. Only the coordinator invited absent nodes. | Each node invites the nodes that it skips on the gossip rings, and a server listens for 1.5 s before it forms a cluster. That delays every `init` of new servers by up to 1.5 s. |
| The contents of `log/` and `engine/` are deleted, and no peer can object | The node created its initial replicas again, and answered that keys do not exist | The identity records that the log has been written |
| A replica's erasure fails, the shard moves back, and the node restarts before the transfer | A needless quarantine | The stale group is dropped before the new replica is created |

A second cluster never had the old one's id, which is random. The repository cannot serve as a witness, because the runbook forms a new cluster on it.
