# `shard recover` erased the last intact replica

**Found by** an independent model that tested the fixes of shard recovery.

**Symptom.** Of two survivors, the chosen one failed while the command waited for the fence. The other erased its replica.

**Cause.** The plan was committed without another look at its nodes, and only damaged survivors were saved.

**Fix.** The recovery is refused if a chosen node is down after the wait. For a later failure, every survivor that was not chosen saves its
keys first.

**Test.** `TestRecoveryIsRefusedIfItsChosenNodeFailsMeanwhile`, `TestSurvivorThatARecoveryDidNotChooseIsSaved`.
