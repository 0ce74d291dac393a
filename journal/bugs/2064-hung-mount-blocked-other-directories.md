# A hung repository mount blocked every other directory

**Found by** an independent model that tested the identity of nodes.

**Symptom.** After a mount had hung for 150 s, `snapshot settings --repository` failed for a healthy directory until the servers restarted.

**Cause.** One pool of 512 blocked calls served all directories, and periodic reads filled it. The comparison of two locations also resolved symbolic links without a timeout.

**Fix.** Each directory has its own 512 calls, of 4,096 in the process. Resolving links ends after 5 s.

**Test.** `TestHungDirectoryLeavesCallsToOtherDirectories`.

**Cost.** Each hung directory keeps up to 512 threads. Eight of them exhaust the limit of the process.
