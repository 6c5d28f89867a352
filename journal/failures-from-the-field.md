# Failures known from the field, and their tests

This list was made to see whether the suite covers what has gone wrong elsewhere. Each case comes from a public bug report, design review or vendor's manual about replicating Kafka.
Names that end in `IT` run on real processes. "Drill" means a rule of the drill's checker, which `DrillIT` runs. `StorageFaults` and `ThirdClusterFaults` run [only by name](../docs/contributing/testing.md#tests-that-run-only-by-name).

| | Case | Tests | Not tested |
|---|---|---|---|
| 1 | A new producer gets a mirrored ID, and its first writes are taken for retries | `LinkLifeIT.oldProducersOnTheStandbyAreNamedUntilTheyRestart`; `OutageIT.aProducerThatWasIdleOnTheStandbyIsNotTakenForTheWritersOfTheSameId`; drill `no-false-duplicate` | |
| 2 | Producer IDs collide on the way back, or down a chain | `ProducersIT.producersThatSleptThroughEveryFlipAreStillToldApart`, `aNewInstanceOnTheStandbyDoesNotShareTheWritersProducerId`; `ThirdClusterFaults.everyChainIsRefusedAndChangesNothing` | |
| 3 | The cut tears a committed transaction | `WholeTransactionsIT.aFailoverKeepsEachTransactionWholeAndAllThatReadersSaw`, `theSameHoldsForTheOldProtocol`; `WithoutPointIT` shows the tear; `ExactlyOnceIT`; `PointSimulationTest` | |
| 4 | A transaction never ends | `SuffixIT.aFailoverAbortsWhatIsOpenAtTheCutAsItsDryRunForetold`, `aLeaderThatLostItsTailAbortsAgainButNeverInTheEpochThatItHadUsed`; `OperationsIT.deletingTheLinkLeavesNoTransactionOpenOrTornOnTheStandby` | |
| 5 | A late commit or abort lands on the next transaction | `ProducersIT.aRepeatedCommitSucceedsExactlyIfItSurvivedAlsoAfterItsCoordinatorMoved`; `WholeTransactionsIT.theOldWritersCoordinatorsWriteNoMarkers`; `TransactionalIdTest` | |
| 6 | Compaction removes a tombstone or marker before it is mirrored | `MirroringIT.aTombstoneWaitsForTheStandbyAndAfterTooLongThePartitionIsCopiedAgain`; `OutageIT`, with a removed marker, a follower that was down, a half-made copy and a rejoin after compacting with the suffix; `LongOutageIT` for group offsets | |
| 7 | Several quick elections defeat one truncation | `LineageTest.findsTheCommonPrefixAfterAnyUncleanElections`; `AlignmentTest.theSuffixCanStartBelowTheCut`; the drill's `unclean-elections` step; `StorageFaults.theStandbyFollowsUncleanElectionsBackToBackWhetherItSawThemOrNot` | |
| 8 | An idle partition misses an unclean election | `MirroringIT.anIdlePartitionFollowsAnUncleanElectionAndItsReaderNotices` | |
| 9 | A deposed leader's answer carries later bytes | `MirroringIT.aCorruptBatchStopsOnlyItsPartition`, `everyReplicaHoldsTheWritersBytesThroughLeaderChanges` | The race itself. Batches above the source's epoch are skipped, and a truncation rolls the segment |
| 10 | Retention overtakes the mirror | `MirroringIT.onlyTheWriterExpiresRecordsAndWhatItDeletesUncopiedIsReported`; `SuffixIT.aRejoinQuarantinesEachSuffixEvenIfRetentionHasHiddenIt`; `OutageIT.aPartlyCopiedCompactedLogStaysClosedAtAFailoverAndAGapIsInItsReport` | |
| 11 | The topic is deleted and created again | `DeletedTopicsIT.aCopyIsSetAsideInPlaceAndATopicCreatedAgainIsMirrored` | |
| 12 | Clients have seen a later leader epoch than the new leader's | `LinkLifeIT.topicsPartitionsAndSettingsFollowInTheirBands`; `RunningClientsIT`; the drill's `metadata_requests_per_client` | |
| 13 | A group's offset is ahead of the mirrored data | `GroupsIT.aFailoverClampsOffsetsAndTheOldWriterAcknowledgesNoCommit`, `consumersThatHadReadLostRecordsSkipNoneOfTheNewOnes`, `staleCommitsAreClampedOrRefusedAlsoByANewCoordinator` | |
| 14 | Offset sync overwrites a live group | `GroupsIT.aGroupThatIsLiveOnTheStandbyIsNamedAndLeftAloneUntilItStops`, `commitsRewindsAndDeletionsReachTheStandby` | |
| 15 | A failover of thousands of topics times out | `SuffixIT.aPartitionThatWasOfflineIsCutAndOpensOnceItIsBack`; `LinkDriverIT.anotherBrokerFinishesAFailoverWhoseDriverDies`; the `wide` and `kestrel` profiles; `StorageFaults.thousandsOfOnePartitionTopicsFailOverAndRejoinEachWithASuffix` | |
| 16 | The dead region returns and takes writes | `OneWriterIT.anIsolatedWriterStopsBeforeTheStandbyStartsAndStaysStoppedWhenRestarted`; `QuarantineIT`; `ProtocolSimulationTest` | |
| 17 | Clients keep the old cluster, or a node reaches the wrong one | `RunningClientsIT`; `OperationsIT.aLinkTakesNoAddressThatLeadsToAnotherCluster`; `ThirdClusterFaults.nothingIsTakenFromAClusterThatAnswersAtTheWritersAddress` | |
| 18 | The data fails over and the permissions do not | `LinkLifeIT.permissionsCrossOverAndSpareTheStandbysOwn`; `SecurityIT`; `UsersIT`; `TopicPlanTest.fewerReplicasAndUnknownSettingsAreNamed` | |
| 19 | Catching up harms the standby | `MirroringIT.aThrottleHoldsABacklogBackButNoOtherPartitionAndIsLiftedLive`, `aCorruptBatchStopsOnlyItsPartition`; `AnswerSizeTest` | A backlog of hours, and local latency meanwhile |
| 20 | Status is healthy while nothing syncs | `CommandsIT.anUnreachableClusterIsNamedAndItsLagIsUnknown`; `StatusesTest` | |

## Suffixes and ordinary operations

| Case | Test |
|---|---|
| A replica misses the rejoin, and is elected uncleanly | `SuffixIT.aReplicaThatMissedItAllBringsNoSuffixBackWhenElectedUncleanly`; `OutageIT.aReplicaThatMissedTheRejoinBringsNothingBackAfterTheLinkIsGone` |
| A standby leader comes back with an old or an empty disk | `StorageFaults.aStandbyLeaderComesBackWithAnImageThatHoldsASuffixAndThenWithAnEmptyDisk`, `aStandbyLeaderWithAnOldImageIsNotPromotedUnasked` |
| The old writer's retention passes before the rejoin | `OutageIT.theOldWriterKeepsItsSuffixPastItsRetention` |
| A rejoin is interrupted | `OutageIT`, by a restart of its driver; `ProtocolSimulationTest`; the `chaos` profiles, with a fault during each command |
| Quarantine holds exactly what was truncated | `QuarantineIT`; drill `suffix-quarantined` |
| Quarantine survives the loss of a broker | `OperationsIT.aRollingRestartOfBothClustersLosesNoTransactionAndNothingInQuarantine` |
| With no room in quarantine, nothing is truncated | `OperationsIT.topicsThatBothSidesGrewOrRecreatedAroundAFailoverEndUpAsTheNewWriterHasThem`, with too few replicas; `StorageFaults.nothingIsTruncatedWhileTheQuarantinesDisksAreFull` |
| A rolling restart | `OperationsIT.aRollingRestartOfBothClustersLosesNoTransactionAndNothingInQuarantine`; `InstallIT` adds and removes the agent |
| Reassignment across a flip; adding and removing a broker | `OperationsIT.aSwitchoverKeepsAReassignmentThatIsUnderWayAndTheDriversBrokerIsThenRemoved` |
| Several log directories | `OperationsIT.replicasMoveToOtherDisksOnBothSidesAndAreThenCutAndFlipped`; `StorageFaults.aLogDirectoryFailsUnderALeaderOnEachSide`; `MovesTest` |
| Topics created during a switchover | `LinkStoreIT.aSwitchoverKeepsEveryTopicThatWasCreatedDuringIt` |
| Topics created or grown just before a failover | `LinkStoreIT.whatTheNewWriterNeverGotIsQuarantinedAtRejoin` |
| Topics recreated before a failover, or grown on both sides | `OperationsIT.topicsThatBothSidesGrewOrRecreatedAroundAFailoverEndUpAsTheNewWriterHasThem` |
| A topic leaves the link, or the link is deleted | `OperationsIT`, three cases; `LinkLifeIT.aTopicMovesToALinkOfItsOwnAndFlipsAlone` |
