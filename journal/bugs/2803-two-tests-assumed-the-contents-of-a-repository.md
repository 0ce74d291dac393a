# 2803: Two tests assumed what a repository held

**Found by** repeated runs of test/membership on loaded cores. Each test failed once, in its setup.

**`TestWitnessValuesOfACopyStopNoRollingRestart`** timed out while it waited for exactly three entries among the records of the nodes. A node that loses a contact before it may write its record
leaves a record of its run there too, so the count can exceed three for good. The test now ignores those. The repository of the failed run was not kept, so the cause comes from reading the code.

**`TestAcceptedDiskServesIfOnlyALaterRepositoryHasAnUnknownNode`** wrote a record into a repository that the cluster could leave before its first write there. The store then refused it as not mounted.
The test now marks that repository first.

No assertion has changed.
