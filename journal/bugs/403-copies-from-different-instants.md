# Copies of all disks from different instants had partial transactions

**Found by** the model that fixed bug 53, from a lead of an earlier tester.

**Symptom.** The data directories of a running cluster were copied one after another. The cluster started from those copies and served
half of a transaction that had committed between two of them.

**Cause.** A peer exposes an outdated disk only by the log position that it has stored for it. That position can be older than the peer's
own log, and the shards of a transaction need not be on peers. The start then looks like one from copies of a stopped cluster.

**Fix.** A node that is confirmed with copied files, or behind its records, stores a marker first. All its shards are silent while that is set, so the nodes
need no agreement before their groups start. The coordinator lists each shard without a replica on a running original for the redo of bug 53, and a node
clears its marker once it has that topology. A node with a marker refuses the redo's calls, so no run can take its shards for healthy ones.
What the redo cannot complete is in `shard recover --last-report`, and marks later cuts.

The first version listed whole transactions from before `upgrade finalize` whose homes had not logged the outcome yet, as a model that tested it found. It now skips one that is staged with all votes.
It also made copies of a cleanly stopped cluster wait for every shard, as another found. A disk whose node recorded its stop in that state now causes no redo. It does not count as an original either, because
that node may have stopped before the others were copied.

| Rejected option | Reason |
|---|---|
| Send log positions with each message of a transaction, and expose every outdated copy | All nodes but the last one copied would be quarantined. |
| Run the redo after every crash of the whole cluster | No shard would serve until all have a leader. |

**What stays open.** A volume snapshot keeps its files' identities. Nodes write a record every 2 minutes. If the repository has no later one, the start has the same local evidence
as one after a power loss, and only the search itself could tell them apart (`TestKnownIssueVolumeSnapshotsWithoutALaterRecordHavePartialTransactions`).

**Cost.** A start from copies of all disks, or after a `chown` of all, serves only once there is a coordinator and every shard has a leader, unless the nodes had stopped cleanly and have not run since.
If a shard has lost its majority, none serves before `shard recover`, because that shard may have the other part of any transaction (`TestKnownIssueCopiesOfACrashedClusterWaitForALostShard`). A single copied node
refuses requests for one round trip to its peers, or 1 s if one is silent. Other restarts only look for one more file.

**Tests.** `TestStartFromCopiesOfDifferentInstantsCompletesTransactions`, `TestStartFromCopiesReportsATransactionThatItCannotComplete`,
`TestRedoOfCopiesCompletesOrListsEveryTransaction`, `TestOnlyAShardWithoutARunningOriginalIsCopied`.
