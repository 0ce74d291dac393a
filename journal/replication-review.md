# Review of replication and membership

Incremental state transfer, replica repair, rollback detection and `shard recover` were written side by side. This review read `multiraft`,
`transfer`, `rollback` and `cluster` for lost writes, stale reads, erased last copies and groups without a leader, and closed what
[the previous review](transaction-review.md) had left open. It found no lost write or stale read in the Core. The faults were where
recovery meets the data directory, which the simulator does not run.

## Faults

| Fault | Evidence | Fix | Rejected |
|---|---|---|---|
| A node that stopped between installing a shard from the repository and logging its replica took the state for a damaged log. It quarantined its whole directory, just when it holds the only copy of other shards. | `TestNodeSurvivesACrashWhileItLoadsAShardFromTheRepository` | A removal of the group is logged first, so the next start erases the state and loads it again. | Accepting any state that the log lacks, which hides a truncated log. |
| Quarantined state was erased once its node had left the topology. After a recovery or a restore that does not mean that its shards were rebuilt, and it may be the only copy of acknowledged writes. | `TestRecoveryKeepsTheQuarantinedStateOfALostNode`, `TestRestoreKeepsTheQuarantinedStateOfAnUnavailableShard` | The state stays if its cached topology shows a lost node or another generation, or cannot exclude them. | Keeping every state after any recovery, which fills disks. |
| A peer that ran without its volume was excused as a witness. A rolled-back volume and a lagging node then served without writes that the unmounted volume had. | `TestRolledBackVolumeWaitsForAPeerWhoseVolumeIsUnmounted` | The mount points are compared, as for a registration. | Excusing no empty peer: an intact node would then need an operator whenever its last contact is wiped. |
| A black-box check copied all disks seconds after a wiped node had been replaced. Every cached topology still had that node as a peer, so all nodes waited for it. | `TestCopiesOfAllDisksStartRightAfterANodeWasReplaced` | The cache is saved as soon as an absent node stops being a peer. | Excusing a replaced node for a copy: an outdated copy would then serve when its only witness is wiped. |
| `shard recover` counted a majority in the union of a joint membership. With two voters replaced at once and both lost, it found nothing to recover in a group that could not elect. | `TestRecoveryNeedsAMajorityInBothVoterSetsOfAJointMembership` | It counts each voter set. | |
| Empty replacements of lost nodes waited for ever if those had been the whole `--join` list. | `TestSnapshotsWaitForTheReportAndReplacementsOfAllSeedsJoin` | After a recovery, a member invites its join addresses while no member has one. | Inviting lost nodes on the rings: they can leave the topology within a second. Storing their addresses, which nothing would ever clear. |
| A cut between re-forming a home and its decision could split an unlisted transaction. | The split is by reading. The same test and `TestNoCutIsTakenUntilARecoveryIsFinal` check that no such cut is taken. | A document is written with the recovery and deleted with the final report. Attempts fail while it exists. | Queueing requests: a recovery that cannot finish would block them without an error. A flag in the topology, which a re-formed system group can have without the report. |

The time for which `shard recover` waits for an absent node is now derived from `txn.AbandonmentTimeout`, and its term gap from `kv.ReformedTermGap`.

My first test of the join list had two survivors, and waited for the lost nodes to leave. One never does, because its replicas have no third node to move to.

## What remains

These are by reading, without a test. Those about damage have since been [fixed](shard-recovery.md#a-damaged-survivor).

- Damage that is first found between accepting an incremental transfer and installing it quarantines the node instead of repairing the replica.
  Raft has by then discarded the log.
- A recovery from the repository erases a damaged survivor, whose log may have later writes. The report covers their loss.
- A peer that has quarantined its state is excused as a witness like a wiped one, although that state may have the writes that a rolled-back volume lacks.
- A crash between renaming a log segment and the next write to it makes the directory count as a copy, so that node waits for all peers.
- A node that was cut off from all peers before it restarted also waits for all of them. In a large cluster one is often down, and the wait then
  lasts until that one's replicas are rebuilt.

## Suspicions that were wrong

- The responses that a leader fabricates for `CheckQuorum` could permit a stale read. Reads use the separate term query.
- A sender could stream a state from which a damaged file was excised. Only unused keyspaces are excised, and older pins then fail.
- Changes could be applied to the state of an earlier replica. An offer names the replica id, and the loader its keyspace.
- A crash during an incremental installation could leave a log that does not continue the state. It is one ingestion after a logged intent.
- A withheld acknowledgement could confirm entries that a later leader has replaced. It keeps its term, like any delayed message.
- A recycled log segment could look like a copy after every power loss. Its header is written again after the rename.
