# The dump of a replaced replica filled the disk

**Found by** an independent model that tested the membership fixes. Each retry left 0 bytes free, and flushes failed.

**Cause.** The dump is uncompressed JSON, and nothing checked the free space.

**Fix.** The node measures the dump first, and writes one at a time. While it does not fit above twice the reserve, the node keeps the halted replica. A dump of up to an eighth of the free space is always written.

**Cost.** The replica is read twice. A kept replica occupies its space, and logs an error every second.

**Test.** recovery `TestDumpNeedsSpaceAboveTheReserve` covers the rule. The run on a small file system needs root, and is no project test.
