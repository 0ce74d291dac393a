# 2107: `pause-writes` succeeded while a cut-off majority took writes

**Found by.** an independent model that tested the operator's tools.

**Cause.** After a change of repository that the cut-off nodes had missed, the pause was recorded only in the new one.

**Fix.** With unconfirmed nodes, the pause succeeds only once every former repository has its fence.

**Cost.** While a former repository is lost and a node is down, `pause-writes` applies but exits with 1.

**Test.** `TestPauseIsNotConfirmedWhileAFormerRepositoryLacksItsFence`.
