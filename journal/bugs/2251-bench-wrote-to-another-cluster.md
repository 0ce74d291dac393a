# 2251: `bench` wrote to another cluster

**Found by** a search for the mistake of bug 2103 in other commands.

**Symptom.** `bench` loaded whichever cluster a client address led to, also with `--cluster`, and spread its writes over two if `--address` named both.

**Cause.** Its client is not that of `import` and `revert`, and had no check.

**Fix.** Each new connection compares `CLUSTER MYID` with the id from the admin port. Without an admin port, all addresses that answer must be in one cluster, and later connections stay in it.
No other command opens a client port of a cluster that it has not started.

**Cost.** One round trip for each connection.

**Test.** security `TestCommandsRefuseAClusterThatDoesNotKnowADeadAddress`.
