# A rebooted node with an edited `--join` list stayed out

**Found by** an independent model that tested the second fix of bug 324, which caused it. The node kept its address. Its list had changed to itself, or to itself and two seeds that had moved. In the second case shards were unavailable, and the series forked.

**Cause.** Such a node counts as a possible clone.

**Fix.** A change from no `--join` to the node's own address is no change. A relocating node also trusts each former peer that has the same list, so a majority restarts without its new seed. A majority of the voters at its former addresses forgets no address, unless `--join` has an unknown one.

The first version waited for an invitation with the same list, which only neighbours on the rings send. Another independent model found the two cases of a majority.

**Open.** While no running node has the new list, the node's disk, flags and messages equal those of a clone at a dead node's address (bugs 293 and 423), which loses data if it joins. So it waits until one has, or until `--join` names a running node.

A `shard recover` in that time excluded it, and so discarded its writes. The command now refuses while a server with the node's data directory answers at its address, or has called as a relocating
node within 30 s. It also refuses on the relocating node while a former peer answers, unless that node is a known copy. So a clone at a lost node's address must stop before a recovery.

**Test.** membership `TestRecoveryRefusesToExcludeARunningNodeThatIsRelocating`, `TestBareMajorityRestartsWithoutItsNewSeed`, `TestRebootedMajorityWithANewListKeepsTheRunningNode`, `TestRebootedNodeBecomesTheOnlySeedAfterTheOthersNameIt`, `TestKnownIssueRebootedSeedsThatNameOnlyEachOtherStayOut`.
