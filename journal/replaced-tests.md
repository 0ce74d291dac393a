# The tests that two redesigns replaced

[Declared identity](declared-identity.md) (9e08b8ec) deleted 55 tests, and [the transaction checksum](transaction-checksum.md) (86da2a00) 14. An independent model matched them to today's, by name and
comment, and by body where those were unclear. It reran only the last. Names lack the prefix `Test`, and `KI` stands for `KnownIssue`.

## Copies

| Scenario | Deleted | Today |
|---|---|---|
| A copy starts at other addresses | `CopyAtOtherAddressesStaysApart…`, `VolumeCloneOfAStoppedSeedStaysApart…`, `ServerThatMayBelongToACopyIsRelocating` | `CopyAtAnotherAddressRefusesToStart`, `DirectoryIsUsedOnlyUnderItsName` |
| It has some of production's addresses, or removes a node | `CopyWith{One,Two}FormerAddress…`, `MajorityOfClonesAtFormerAddresses…`, `OnlySeedOfACopyAtADeadAddress…`, `RemovalInACopyDoesNotRemoveTheOriginal`, `RebootedNodeIgnoresItsRemovalInAClone`, `Clone…DoesNotQuarantineANodeThatReturns…` (2), `…IgnoresACloneAtItsSeedAddress` (3), `NodeIgnoresACloneInWhichItsOwnCloneHasRun` | For a fork: `ForkAtFormerAddressesStaysApartFromProduction`, `OnlyTheOwnClusterRemovesOrRedirectsANode`. For an undeclared clone: `CloneWithTheSameNameYieldsToARestartingOriginal`, `CloneThatAdvertisesTheAddressOfItsOriginalWaits` |
| It takes a stopped node's address | `KIMajorityOfClonesWithOnlyFormerAddressesJoinsProduction` | `KICloneOfAStoppedClusterTakesItsPlace` |
| One copied disk is later | `CopyWithALaterDiskStaysApart…`, `KITopologyOfALaterCopyRejects…` | `ForkWithALaterDiskStaysApartFromProduction`, `SkippedVersionsReplaceTheTopologyOfALaterCopy` |
| The original keeps its series | `{Copy,VolumeClone}LeavesTheSeriesToAStoppedOriginal`, `MovedOriginalKeepsItsSeries`, `OnlyCopiedFilesOfAllVotersStartANewSeries…` | `ForkIsAnotherClusterWithoutARepository`, `AdoptedNodesKeepTheirIDsAndTheSeries`, `AcceptedOldCopiesLeaveTheRecordsToTheOriginal` |
| The original runs on | `VolumeClonesServeAlthoughOneOriginalIsStopped`, `CopiesServeAlthoughTheOriginalWritesRecords…` | `CopiesOfARunningClusterServeTheLatestState`, `WaitingCloneNoticesThatItsOriginalHasRunOn` |
| A copy and its original call each other | `OnlyServersOfTheSameForkHistoryAreAccepted`, `RegisteredNodeRefusesTheTopologyOfACopy`, `KICopyAcceptsCallsOfAnOriginalThatRunsRelease02` | `HandshakeRefusesTheCopyOrTheOriginalOfTheCluster`, `ApplyDeltaRejectsGapsAndOtherClusters` |
| Seeds move | `MovedSeedsRejoinThrough…`, `CopiedSeedWithAnAdvertisedHostNameRejoins`, `UnmovedNodesWithAnotherListRejoin…`, `RebootedNodeBecomesTheOnlySeed…`, `KIMovedSeedNeeds…`, `KIRebootedSeedsThatNameOnlyEachOther…` | `MovedSeedsRejoinTheRunningNodes`, `LateNodesRejoinSeedsThatHaveExchangedAddresses`, `AdoptedNodesKeepTheirIDsAndTheSeries` |
| Nodes restart with edited `--join` lists | `BareMajorityRestartsWithoutItsNewSeed`, `ClusterWithDifferentListsRestarts…`, `RebootedMajorityWithANewList…`, `KIUnchangedNodeIgnoresARebootedSeed…` | `RestartsDoNotDependOnTheJoinLists` |
| A node misses a move | `DiskFromBeforeAMoveIsQuarantined`, `RemovedNodeThatMissedAMoveExits`, `RecoveryRefusesToExclude…`, `PauseFailsWhile…`, `KIMajorityThatMissedAMove…` | `DiskFromBeforeAMoveIsRebuiltOnlyAtThePresentAddress`, `RemovedNodeThatMissedAMoveErasesItsData`, `RecoveryDoesNotExcludeAMovedNode`, `MajorityThatMissedAMoveTakesNoWriteDuringAPause` |
| Witnesses and rolled-back disks | `AwaitedWitnesses`, `DiskIsComparedWithTheRecordsOfItsPeers`, `DiskStaysBehindUntil…`, `CopyOfACurrentDiskIsAnIntactWitness`, `RestoredWitnessExposesASecondRollback`, `RestoredNodeAttestsOnly…`, `NodesRestartDuringAStartFromCopies…` | `DiskIsUsedOnlyIfNoWriteCanBeLost`, `PeerThatHasSeenALaterStateExposesTheDisk`, `AcceptedWitnessDoesNotConfirmASecondRollback`, `AcceptedCopiesKeepTheirDecisionsAcrossRestarts` |
| Quarantined servers | `QuarantinedServerFollowsOnly…` (2), `QuarantinedStateAnswersOnlyWithEvidence` | `QuarantinedServerOfAForkIgnoresTheInvitationOfItsOriginal`, `QuarantinedStateAnswersOnlyItsOwnClusterAndWithItsLog` |
| An empty server's seeds are in two clusters | `EmptyServerIgnoresACopyAtAStaleSeedAddress`, `ForkedSeedIsRefusedWhileAnotherSeedIsOutsideItsFork` | It had no test, and [had regressed](bugs/2254-empty-server-joined-the-first-of-two-clusters.md). Now `EmptyServerJoinsNeitherOfTwoClustersThatItsSeedsName` |
| An empty server without `--cluster` hears only a copy among its seeds | `EmptyServerIgnoresACopyWhileItsOtherSeedsAreSilent`, `ForkedSeedIsRefusedWhileASeedThatItDoesNotListIsSilent`, `KIEmptyServerJoinsACopyThatHasAllItsSeeds` | It had no test. Now `KIEmptyServerJoinsTheOnlyClusterThatAnswers`; 0.2.1 refused a copy while another seed was silent. |
| The function is deleted | `OnlySeedsThatCannotBeRetiredMembersAreNew`, `SeedsOfACalleeAreCompared…`, `SharedHostNameKeeps…`, `RestoredStateExpires…`, `SeedThatDoesNotStateItsForkIsRefused` | None needed |
| Copies start while another copy has the address of their moved node | `KICopiesWaitWhileAnotherCopyHasTheAddressOfTheirMovedNode` | It had no test, and holds: `CopiesServeWhileAForkHasTheAddressOfTheirMovedNode` |
| An undeclared volume clone of a release without stored names starts at its original's address | `KIVolumeCloneOfRelease02AtAFormerAddressIsNotRelocating` | It had no test. The clone waits beside its original, and is quarantined if outdated: `VolumeCloneWithoutAStoredNameLosesNoWriteAtTheAddressOfItsOriginal`. A current one of a stopped original is `KICloneOfAStoppedClusterTakesItsPlace`. |

## Marks

Ten tests were renamed in the same commit, from "mark" to "partial", and these are the other four:

| Deleted | Today |
|---|---|
| `KICutRevivesHalfOfADiscardedTransaction` | `ChecksumShowsACutThatRevivesHalfOfADiscardedTransaction` |
| `KIRecoveryLeavesALargeTransactionPartial` | `CutsArePartialFromTheAcceptanceOfAPartialTransactionUntilItsRepair` |
| `KIVolumeSnapshotsWithoutALaterRecordHavePartialTransactions` | `VolumeSnapshotsWithoutALaterRecordGetOneRedo` |
| `LossOfAnUnlistedRepairGivesATimeRange` | It had none, and [failed](bugs/2255-report-omitted-an-older-lost-repair.md) when it was run again. It is restored. |
