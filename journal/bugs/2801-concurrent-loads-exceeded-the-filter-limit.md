# 2801: Concurrent loads of Bloom filters exceeded their memory limit

**Found by** repeating every unit test on loaded cores. storage `TestReadsBeyondTheFilterLimitDoNotFallBackToPebble` failed once in 14 runs, with twice the expected memory in filters.

**Cause.** A load checked the limit before it read the filter, and counted the filter afterwards. Every load that started in between passed the same check.
The test usually ended before the background loads did, so it rarely saw them.

**Fix.** A load checks the limit again when it counts the filter, under a mutex, and drops the filter if others have reached the limit. Filters exceed the limit by at most one.

**Cost.** The read of a dropped filter is wasted. Lookups take no new lock.

**Test.** storage `TestConcurrentLoadsRespectTheFilterLimit` starts four loads at one instant of a simulated clock. Without the fix, all four filters stayed in memory in 4 of 4 runs.
