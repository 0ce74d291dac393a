# A restore was reported as failed although the cluster served its data

**Found by** a model that tried all combinations of bug 847.

**Symptom.** The system group's disks were copied during `FENCING`, and another disk after the switch. After a start from the copies, all shards served the restored data, but `restore history` showed `FAILED`.

**Cause.** The coordinator took the later copy's topology, and then could not fence the replaced generation. The state of a restore followed the topology only after a recovery of the system group.

**Fix.** It also does so whenever the topology has the generation of the running restore, which then continues in `STARTING`.

**Cost.** If some copies lack the new shards, the restore waits a minute for them, and the next one can start only then. The completed restore does not name its safety snapshot.
The fix needs the later copy to start with the voters (bug 955).

**Test.** `TestStateIsMisalignedIfTheTopologyHasItsSwitch` and `TestCoordinatorContinuesARestoreAfterAMissedSwitch`, which an independent model wrote because the first misses both callers.
A test on real processes showed the fix too, but it also meets bug 955 in some runs. So CI does not check that such a restore completes with whole transactions.
