# A restore that lacked space made live writes fail again

**Found by** an independent model that tested disk faults. With 40 MB of unflushed writes, clients got `TRYAGAIN` for 2 to 3 s.

**Cause.** `IsNearlyFull` had begun to count the memtables against the free space, and the limit of staging did not.

**Fix.** `computeUsableBytes` subtracts them too.

**Test.** `TestStagingLeavesSpaceForTheMemtables`.
