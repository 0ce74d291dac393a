# Two membership tests could fail intermittently

**Found by** a model that read the newer real-process tests, and ran 81 of them six times, 24 at a time on three cores. Both faults were in the tests.

**`TestSalvageCopyLeavesOutAnUnreadableSurvivor`** failed once, because the salvage copy had the damaged shard. The survivor led the shard after its restart.
A scheduled recovery point can then read the value into the block cache before the test damages the file, so the shard stays readable. A cut at that moment gave
the same failure in 3 of 3 runs. The test now disables scheduled cuts.

**`TestKnownIssueCutOffSystemMajorityWithoutRepositoryKeepsServing`** sent one write to each node, and took a refusal for the end of the issue. A pause of the
two nodes for under a second failed it in 3 of 3 runs. It now repeats the write until one is acknowledged, and shows the issue with that pause too.

Each test then ran 20 times on busy cores without a failure.
