# 2255: A report omitted an older repair that may be lost

**Found by** running a [deleted test](../replaced-tests.md) again. It was not shown on real processes.

**Symptom.** Two recoveries each leave a transaction partial, and the operator repairs each. A third takes a shard back to before both repairs. Its report listed the second transaction, and had no
`earlier_unlisted_until` for the first.

**Cause.** The time of a repair whose list is gone was deleted with the marks. The checksum does not replace it: a nonzero total says nothing about the list, and `--confirm-repair` subtracts all of it.

**Fix.** The report keeps that time again, in `unlisted_repair_time`.

**Cost.** One field, which earlier builds ignore.

**Test.** recovery `TestLossOfAnUnlistedRepairGivesATimeRange`.
