# 2103: `import` and `revert` wrote to another cluster despite `--cluster`

**Found by.** an independent model that tested clients.

**Effect.** Through a tunnel to the admin port, the cluster's loopback client addresses led to a local cluster, whose keys were overwritten with the exit status 0.

**Cause.** Only the admin port was checked.

**Fix.** Each new connection compares `CLUSTER MYID` with the cluster's id.

**Test.** `TestBatchClientWritesNothingToAnotherCluster`.
