# 2810: The feed missed a cluster that had restored before it moved into the repository

**Found by** an independent model that tested the clients and connectors.

**Symptom.** After a lost site, B started in a temporary repository, restored A's cut, and was then given A's repository. The feed exited with 0 and no warning, and listed none of B's payments.

**Cause.** Only the history of B's first series recorded the restore, and that stayed in the temporary repository. B therefore counted as unrelated.

**Fix.** The start of a series lists its cluster's restores of other clusters' cuts, from the coordinator's record of restores. The feed counts them like those of a history:
it warns while its own cluster runs, and exits with 1 once that has stopped. With `--source-cluster`, it names the temporary repository for `--from-repository`.

**Rejected.** Counting each cluster that moves in with a generation above 1 needs no new record, but an unrelated cluster that has ever restored a snapshot of its own would end the feed.

**Cost.** The start has the new optional field `foreign_restores`. No release up to 0.3.0 reads a start, and no logged command or peer message changes.
A drill that moves into production's repository now counts like one that began there.

**Limit.** The field lacks a restore after 16 further restores or dry runs before the move, or if a re-formed system group has lost its record. A series that an earlier build began has no such field.
The feed then treats the cluster like one in [another repository](2240-feed-repeats-ids-and-misses-a-lost-site.md).

**Tests.** feed `moved_cluster_test.go`; restore `TestForeignRestoresAreThoseThatSwitchedToAnotherCluster`. A [take-over](../take-over.md) has no such limit: feed `TestFeedFollowsAClusterThatMovedInAfterItsTakeOver`.
