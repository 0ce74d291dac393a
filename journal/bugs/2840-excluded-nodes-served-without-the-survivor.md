# 2840: Excluded nodes served again once they had replaced or removed the survivor

**Found by** an independent model that tested the operator's tools. Release 0.3.0 has it.

**Symptom.** `shard recover` excluded two of three nodes. They returned, read the fence and refused clients. After an empty node had replaced the survivor on their side, or after `node remove`,
they served old values, acknowledged writes and took snapshots, even beside the running survivor (6 of 6 runs).

**Cause.** lease `isClusterWhole` counted as a proof that no recovery had run, because a survivor would stay listed as down. But a fenced coordinator still changes its membership.
In a whole cluster, the check skipped the read and cleared its last result, and the coordinator left the scope of the fence. The fence of an acceptance had the same hole.
That of a restore, or of a recovery of data shards only, did not: the system group that published it continues, so the absent nodes have no coordinator.

**Fix.** A fence from a later history excludes a cluster until its author answers, or an acceptance raises the topology version above it. Membership has no part in that rule.

- A check that has failed always reads again. If the repository fails, it compares the fence that it last read with the current topology, so a node that was only outdated does not stay fenced.
- Both ways out of a scope, incarnation `leaveScope` and lease `alignFence`, apply the same rule. They also find a fence that arrives in a whole cluster.
- A start from copies raises the version too, and served in a real run. A copy whose topology has the author as down or not at all now counts as behind, and waits for an acceptance.
- Such a disk that is accepted before its start counts as behind too, so that a majority of them fences the survivor in turn. That needs [2841](2841-acceptance-stayed-below-a-recovery-fence.md).
- The error names the author and `node accept-disk`.

**Rejected.** Refusing joins and removals on a fenced side misses those that precede the read of the fence.
Counting every accepted disk below such a fence as behind kept a copy out that started after its accepted peers, and failed membership `TestRestoreOverCopiesFromBeforeAndAfterARestoreReusesNoGeneration`.
Disks that list the survivor as up have [another rule](2843-acceptance-beside-a-running-survivor.md).

**Cost.** An original that a copy has fenced can no longer end that by replacing or removing the author ([2750](2750-fence-of-silent-peers-costs-availability.md)). It needs a stop and an acceptance,
which took 33 s and 51 s in two runs of excluded nodes. A start from copies reads the fence once more.

**Not covered.** The result is only in memory. Nodes that restart while the repository is unreachable serve until they read the fence, like nodes that have never read it, and copies then start above it.
Storing the fence in the system group should close that, and was not attempted. lease `TestKnownIssueRestartWithoutTheRepositoryForgetsAnExclusion` is expected to fail.
By the code, a running cluster that has removed the survivor before its recovery can also leave the scope between that survivor's first claim and its fence. No test shows that.

**Tests.** lease `TestExclusionOutlastsTheRemovalOfItsAuthorAndAnOutageOfTheRepository`, `TestWholeClusterThatIsExcludedKeepsItsScopeAndGrantsNoLease`, `TestRecoveredClusterServesWithoutTheAuthorOfItsFence`
and `TestExclusionOfAnOutdatedNodeEndsWithoutTheRepository`; identity `TestAcceptanceOfAnExcludedDiskFencesARemovedSurvivor`, `TestCopyOfAnExcludedDiskIsBehindOnceItsSurvivorIsRemoved`
and `TestDiskThatIsAcceptedAfterItsPeersIsNotBehindTheirFence`.
