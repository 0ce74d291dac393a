# 2421: A repeated `revert` undid a write after the ids of its first four tries had expired

**Found by** the model that fixed bug 2262, as a limit of that fix.

**Symptom.** With a retention of 20 s, four runs reverted a key, and a fifth did so 17 s later. Another 15 s later a client wrote the value of `--to`, and a sixth run undid that write.

**Cause.** A run read the ids of the first four tries, and went on only if all were used. The fifth id outlived them.

**Fix.** Before a try after the fourth, a run uses one of four marker ids of the key, in a transaction that always fails. Every run reads the markers, and reads all 84 tries if another run's exists.
A key without an unused marker or try is a conflict, which only `--overwrite` reverts (bug 2480).

**Rejected.** A marker after the commit is lost if the run is interrupted. A separate chain of tries for each run lets two overlapping runs both write. One marker for all keys is not permitted to a confined user.

**Cost.** Eight `TXNSTATUS` for each key and pass instead of four. 100,000 keys, with one node and the command on the same three cores, took 7.6 and 7.7 s instead of 6.2 and 6.1 s, and the node
used 10.2 s of CPU both times instead of 7.8 and 7.6 s.

**Tests.** `TestRevertRemembersAFifthTryAfterTheFirstFourHaveExpired`, `TestRevertLeavesAKeyWhoseTryNoLaterRunCouldFind`.
