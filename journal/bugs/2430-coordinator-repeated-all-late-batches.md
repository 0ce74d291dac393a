# 2430: A slow repository left the check of a snapshot to the coordinator alone

**Found by** the [profile on 400 servers](../where-the-time-goes.md): the check in COMMIT always took its timeout of 8 s, and only the coordinator read in the last 4 s.

**Symptom.** With 24 nodes on one machine, 400 MB and a repository that answers each read of a pack after 2.5 s, three snapshots took 9.0 s each and checked 17 to 19 MB.
The full reads of a restore have the same mechanism, with 6 s instead of 2 s.

**Cause.** A node that had not read its batch within 2 s was cancelled, and got no further batch. The coordinator then read all such batches itself, at once. That suits one frozen
node. A slow repository makes every node late, so nearly finished reads were thrown away, and one node had the work of all. Each such timeout also made the failure detector suspect a healthy node.

**Fix.** A late node continues, and the first of its result and the coordinator's counts. A node that answers first gets further batches. The coordinator repeats two batches at a time.
The same case now checks everything in two runs and 366 MB in the third. It still takes 9 s, because some nodes need three reads in sequence.

**Tests.** `TestBatchHasTheFirstResultOfItsNodeAndTheCoordinator`, `TestCoordinatorRepeatsFewBatchesWhenAllNodesAreLate`, and for their caller `TestPieceCheckerTakesTheAnswerOfALateNode`.

**Cost.** If more than two nodes freeze or fail during a check, their batches wait for each other. It has not been repeated on 400 servers.
