# Pages about restores contradicted each other

**Found by** an independent model that listed the promises of the documents.

| Stronger statement | Conflict | Outcome |
|---|---|---|
| A transaction is whole or absent in every cut. | Cuts after `shard recover` can have partial ones. | The promise stays. `shard recover` now completes them, and the cases in which it cannot are an open bug; see 053-partial-transactions-after-recovery.md. |
| After any failure or Ctrl-C, the previous contents stay. | A restore cannot be cancelled once it has switched. | No fix is possible. A cancellation can arrive at any later time, and from the switch on, clients get acknowledgements from the restored shards. Returning to the previous contents would lose those writes. The help now says so. |
| Every acknowledged write is in the safety snapshot or the restored cluster. | `--safety-snapshot never` saves none. | No fix is possible. The flag is the way to restore when the cluster's repository takes no writes, so nothing can be saved there. The guarantee now names it. |
| A restore does not roll snapshot settings back. | A cluster can adopt recipients, schedule and retention. | Recipients are adopted only where there are none, and the policy only from another cluster. A cluster with snapshots of its own now keeps its policy too; see 204-restore-adopts-retention.md. |

**Test.** `TestClusterWithSnapshotsOfItsOwnKeepsItsRetention`, `TestSnapshotAfterARecoveryHasNoPartialTransaction`, `TestKnownIssueRecoveryLeavesALargeTransactionPartial`.
