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
