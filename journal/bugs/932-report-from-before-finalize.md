# Partial transactions from before `upgrade finalize` were neither marked nor kept

**Found by** an independent model that tested `shard recover`. It was also an untried lead.

**Symptom.** A recovery on 0.2.0 listed a transaction. After the upgrade, snapshots had half of it without a mark, and the next recovery dropped it from the report.

**Cause.** Only the end of a recovery set the mark, and a missing mark counted as a confirmed repair.

**Fix.** The command that raises the cluster version also sets the mark, so no cut falls between the two. Before it, the report has no field for earlier findings: a further recovery
has `unlisted_until` instead, and `--confirm-repair` is refused.

**Cost.** A cluster whose last report is from 0.2.0 and was repaired long ago has marked cuts from `upgrade finalize` until `--confirm-repair`.
A list that 0.2.0 itself has replaced stays lost, and so does one that two restores have followed before the upgrade.

**Test.** `TestFinalizeMarksTheCutsOfAnUnrepairedReport`.
