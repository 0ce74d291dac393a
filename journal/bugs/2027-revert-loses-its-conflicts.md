# 2027: `revert` lost its list of conflicts

**Found by.** independent models that followed the runbook and cut the power of the operator's disk.

**Causes.** The file was never synced. The runbook's real run had none. A repetition could not tell a reverted key with a later payment from one that was never reverted.

**Fix.** `--overwrite` always has a file, and syncs it before each overwrite. The id of a transaction follows from the two cuts and its keys, which are a batch or a part of it that halving gives, so a later run finds it with `TXNSTATUS`. An id for each key would have cost a hundred times the transactions, and a local file does not follow the operator to another machine.

**Tests.** `TestRepeatedRevertListsOnlyTheKeysThatAreStillWrong`. `TestRevertSyncsAConflictBeforeItOverwritesTheKey` traces the system calls.

**Faults of the first fix,** found by an independent model that read it. Only conflicts without `--overwrite` were looked up, so a repetition discarded deposits on repaired keys, and undid a later write that equalled the state of `--to`. The batches depended on the number of cores and on a low rate. The guards of `--overwrite` could exceed the size of a request (`TestRevertOverwritesValuesThatExceedOneRequest`).

**Faults of the second fix,** found by another such model. A key whose own id had failed was reverted under a random one, which no repetition found; tries are now numbered (`TestRepeatedRevertRemembersAKeyThatNeededSeveralTries`). The id of a batch could expire before those of a later run, so `--overwrite` always reads those of the parts.

**Fault of the third fix.** The same revert could not be redone within `--transaction-retention`; see 2241.
