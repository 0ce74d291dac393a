# One rule for outdated disks, and one for copies

Both questions had been patched case by case, and most patches caused a regression. The cases are now the tables of
rollback `TestDiskIsUsedOnlyIfNoWriteCanBeLost`, and cluster `TestServerThatMayBelongToACopyIsRelocating` and
`TestQuarantinedServerFollowsOnlyInvitationsOfItsOwnInstance`. Where two cases leave the same evidence, the unsafe one decides.

## Is this disk outdated?

The mistake behind bugs 295, 320 and 326 was one flag for two facts: "my files were copied" and "my disk has lost log writes".
Only the second shows that a witness was restored along with the node that asks.

**Rule.** A disk that is behind the repository's records needs every peer to answer with a disk that is not, unless every
witness that answers was behind them too, in the same start. A witness attests that once for each caller.

| Case | Own disk | Witnesses | Outcome |
|---|---|---|---|
| A peer saw a later sequence | any | any | Quarantine |
| Restart, or power loss | current | a contact answers | Serves |
| Crash after a peer stopped; or a volume from after the last records | current | no contact answers | Waits |
| `chown`, or a copy of current files | current, copied | all answer | Serves |
| One old volume; or a record that a drill wrote | behind | peers intact | Serves |
| Joint rollback; or copies of all disks, of which one node has not run since | behind | one behind, one current | Operator |
| Joint rollback, and the witness is quarantined | behind | one behind, one quarantined | Operator |
| Copies of all disks, also with restarts | behind | all behind, or confirmed in this start | Serves |
| A second rollback after such a start | behind | one has attested an earlier record | Operator |
| Copy of a cluster whose original answers | behind | all answer | Serves |

Inode and birth time cannot tell a `chown` from `cp -a` over the same files, which keeps both. They are not needed for this question.

## What no rule can decide

Let A and B run while C is absent. Take an instant t, and two runs that are equal until t:

1. A and B lose power at t.
2. A's volume is saved at t. A and B acknowledge a write, and lose power before anything else reaches C or the repository. A returns to its volume.

A and C then start without B. Their disks, their messages and the repository are the same in both runs, and a clock shows only a
downtime of unknown length. So they either serve in both, and lose the write of run 2, or wait in both. Run 2 can be excluded only if every
acknowledgement waits for C or for the repository. One dead node would then add a repository write to each commit, and stop the shard during an outage of the repository.

If C was in contact at t, run 1 is the power loss of a whole cluster, after which a majority is promised to serve. That is the
remainder of bugs 33 and 34. If it was not, the nodes wait. That is the remainder of bug 97.

## Does this node belong to this instance of the cluster?

**Rule.** A server belongs where its `--join` list leads. It trusts the addresses on its disk only if it provably runs on the
directory of its last run, or has its former address and no sign of having been set up anew. The same rule decides whom it calls,
who may call it, and whose invitation it follows after a quarantine.

| Case | Evidence | Outcome |
|---|---|---|
| New address, same directory | Equal boot id, disk sequence number, inode and birth time | Original |
| New address after a reboot; or a volume clone | none | Only `--join`; a new series, but the same records and fence |
| Copied files at a new address, or a running original | Change time, or an answer | Only `--join`; a new series, records and fence |
| Former address, and `--join` has changed | The stored list | As at a new address |
| Former address, and the same `--join` | The stored list | Original |

The repository cannot tell a moved node from a clone. A stopped original writes nothing, so both find the record that matches their disk.
Machine ids and disk serial numbers were rejected, because clones of virtual machines can share them. A clone of a running machine's
memory shares the boot id too, and is recognized only by a running original.

## Which fork may a node follow?

A *fork* is a start of the cluster as a possible copy: a relocating node becomes the coordinator and forgets the former addresses. An original and its copy have no later fork in common.
The topology lists its forks, the last one that each node has stored, and the one in which each node was removed.

**Rule.** A copy can have any address from a node's past. So a node follows a fork that it has missed only if the operator has connected the two, by equal `--join` lists or by
a seed that is new to the node, and only if the fork's history does not contradict it. It erases its data only for a removal in its own fork.

| The node meets | Evidence | Outcome |
|---|---|---|
| Its cluster, after a restart, reboot or move of its own | Same fork, not relocating | Joins |
| Peers that move together with it | Both relocating; equal lists, a new seed, or the other has no new seed that it lacks | Exchanges addresses |
| Peers that start from copied files of 0.2.0, as it does | Neither has a stored list | Exchanges addresses |
| Its cluster, which has moved without it | Later fork; equal lists, or a new seed | Joins |
| A copy at a seed's address | Later fork, or relocating; other list, former address | Ignores it |
| A copy with the same list, in which its own clone has run; or its cluster, with a disk from before the move | The fork has a report of this node | Ignores it |
| The same, at the address that the fork lists, with equal lists or a new seed | As above | Quarantine |
| A copy with the same list, without its clone | As for a cluster that has moved | Joins |
| A copy, after its own cluster has forked too | The earlier fork is not in the history of the later | Ignores it |
| Its cluster, which has removed it, and may have moved since | Removal in its own fork | Erases, exits |
| Its cluster, which has moved and then removed it; or a copy that has | Removal in a later fork | Keeps its data; exits only for a new seed |

A seed is new if the topology lacks it, and it was not in the list when the node last reached a coordinator. A host name of that list counts too, if the topology lacks all seeds.

### Runs that look alike

Each pair leaves the same disks, flags, messages and repository, so a node acts alike in both.

| One run | The other | Choice |
|---|---|---|
| A seed reboots with a new address, or a list that names no running node (bugs 296 and 424) | The original stops, and its clone starts with those flags (bugs 321 and 423) | Stays out, and blocks `shard recover` |
| A majority of the voters reboots with a list of only themselves | Their clones start at their addresses with that list (bug 427) | Joins the running nodes |
| A node misses a move, and has the list of the others | A copy without that node has all its seed addresses, and the same list | Joins |

In the second pair, the other choice would cut off all other nodes after an edit of `--join`, however large the cluster. The clones can only start once production has lost those voters,
and are then what an operator would start to replace them. Copied files wait for all their peers instead, and so do not join.
