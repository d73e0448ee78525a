# A test for each guard

## Problem

CI stayed green without the round check in `ReadConfirmer`, without D2 for block status, without the
durable seal before its reply, and without the source's epoch check. The `CLEAT_MUTATION` hooks show
that the seeds catch the bugs that somebody thought of, and say nothing about the other checks.

## Method

Reading the client, the chunkserver, the store and the controller at commit 9f2d265 gave 248 guards of
the rules W, D, C, R and M. In a scratch copy, an environment variable switched off any one of them,
so one build served for all. For each guard, `replication_test`, `client_test`, `store_test`,
`control_test`, `scenario_test`, seeds 1 to 1,000 and `failed_seeds.txt` ran until the first failure.
A program or a batch of 50 seeds was skipped if a run with all guards showed that the switch could
not affect it. The integration tests and `check_mutations.sh` were not run. The switches are not in the
repository: they would have touched most conditions of the protocol.

| First to notice the removal | Guards |
| --- | --- |
| A unit or scenario test | 83 |
| A seed up to 100 | 58 |
| A later seed | 6 |
| Nothing | 101 |

The survey found no bug in a guard. The 101 had three main causes:

- **The sender has a guard too.** A primary probes only a follower that has started, so the follower's own check never fires.
- **The simulator never sends such a message.** Its network does not alter payloads, and its clients
  never ask for block status.
- **The window is short.** A seal's reply that precedes its write is wrong only if the power fails in
  between, and the old primary then reaches that replica before the new one does.

## Options

1. **More seeds or more faults.** Only 6 guards needed more than 100 seeds, and seeds cannot reach
   the first two causes. A change to the code also gives each seed another execution.
2. **Scenarios on a whole cluster.** They show the wrong answer that a user would get, but each needs a
   long sequence of faults, and the sender's guard still hides the receiver's.
3. **Scripted peers**, which was chosen. `ScriptedShardTest` runs one production shard and its store, and
   the test plays the controller, the other replicas and the client. `NodeReportRulesTest` does the same
   for the controller. A test sends the one message that a guard exists for, and observes messages,
   reports and the drive. It depends on the wire format, and on no class inside the shard.

The 123 new tests take about half a second in all. Each failed with a guard switched off, or with a
pair below. 94 of the 101 guards now fail a test alone, under each of 11 seeds of the scheduler.

One mistake: a test seemed to notice the removal of an unrelated directory sync. The switch had only
shifted the random latencies, and the test depended on which of two seal replies came first. So the tests
also ran under 100 seeds of the scheduler, with every guard on, and none fails now. (The test of 128 MiB past
the prefix was left out of that run.) Some entries under "Noticed before by" may be such accidents too.

## Redundant guards

The other seven cannot fail a test alone.

| Guard | Why | Test that fails without both |
| --- | --- | --- |
| The epoch is checked before a seal's write, and again after it | The store ignores a lower seal, and the sealed epoch only rises, so the second check refuses all that the first does | `SealOfLowerEpochIsRefused` |
| The check after the write | The epoch can change during the write only by a higher seal, which cancels the waiting request | `SealThatAHigherOneOvertakesDoesNotSucceed` |
| A start waits for its fetched records | The store refuses a start that lists a record which is not durable, and the replica tries again | `FollowerStartsOnlyWhenItsFetchedRecordsAreDurable` |
| A start waits for earlier appends | The same refusal. The start is also logged after the seal | `FollowerStartsOnlyWhenItsPendingAppendsAreDurable` |
| A voided record is unpublished, and so is a released one | A start releases the records that it voids. A read skips those that a checkpoint released | `ReadDoesNotReturnAPublishedRecordThatAStartVoided` |
| A started follower ignores a repeated start | `LogSync::StartEpoch` changes nothing once the epoch is started, so this only saves work | None: it guards no rule |

## The guards

The new tests are in the files named `*_rules_test.cc`. "Noticed before by" is the first failure, in
the order in which the programs ran; a program's name stands for an abort.

### Writes

| Rule | Module | Guard | Noticed before by | New test |
| --- | --- | --- | --- | --- |
| W1 | `chunk_writer` | A write lists its dependencies | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W1 | `chunk_writer` | A write is sent after its dependencies | `HoldsWriteWithTooManyDependenciesAndItsDependents` |  |
| W1 | `chunk_writer` | A write with too many dependencies is held | `HoldsWriteWithTooManyDependenciesAndItsDependents` |  |
| W1 | `shard` | Request IDs are consistent | **Nothing** | `PrimaryRefusesInconsistentRequestIds` |
| W2 | `sequencer` | An older writer epoch is refused | `FenceWaitsForUncommittedWritesAndRefusesLaterOnes` |  |
| W2 | `sequencer` | A writer epoch without a fence is refused | **Nothing** | `WriterThatHasNotFencedTheChunkIsRefused` |
| W2 | `sequencer` | Dependencies are committed | `WriteThatOvertakesItsDependencyWaitsForIt` |  |
| W2 | `sequencer` | No overlap with an uncommitted record | `replication_test` |  |
| W2 | `serving_primary` | Admission needs a usable lease | Seed 4 | `PrimaryAdmitsNoWriteAfterItsLeaseHasExpired` |
| W2 | `serving_primary` | A usable lease has not expired | `ExpiredLeasesResumeInTheSameEpochs` | `PrimaryAdmitsNoWriteAfterItsLeaseHasExpired` |
| W2 | `serving_primary` | A usable lease has support | Seed 4 | `PrimaryAdmitsNoWriteWithoutSupportOfAVoter` |
| W2 | `shard` | Checksum of a client's payload | **Nothing** | `PrimaryRefusesPayloadThatFailsItsChecksum` |
| W3 | `sequencer` | Bounded distance from `stable_seq` | **Nothing** | `AtMost8192RecordsFollowTheStableSeq` |
| W3 | `chunk` | A message below the sealed epoch is refused | Seed 4 | `SealSurvivesPowerLoss` |
| W3 | `chunk` | A message above the sealed epoch is refused | **Nothing** | `BackupConfirmsExactlyItsSealedEpoch` |
| W3 | `chunk` | A primary does not follow its own epoch | **Nothing** | `PrimaryConfirmsNoReadOfItsOwnEpoch` |
| W3 | `follower` | An append needs the started epoch | **Nothing** | `BackupLogsRecordOnlyIfItHasSealedAndStartedItsEpoch` |
| W3 | `follower` | The record has the message's epoch | **Nothing** | `BackupLogsNoRecordThatContradictsItsMessage` |
| W3 | `follower` | The record has the message's chunk | **Nothing** | `BackupLogsNoRecordThatContradictsItsMessage` |
| W3 | `follower` | The record is well formed | **Nothing** | `BackupLogsNoRecordThatContradictsItsMessage` |
| W3 | `follower` | At most 8,192 records past the prefix | **Nothing** | `BackupLogsAtMost8192RecordsPastItsPrefix` |
| W3 | `follower` | At most 128 MiB past the prefix | **Nothing** | `BackupLogsAtMost128MiBPastItsPrefix` |
| W3 | `shard` | Checksum of an appended payload | **Nothing** | `BackupLogsNoRecordThatContradictsItsMessage` |
| W4 | `sequencer` | A committed record is published | `DisjointWriteCommitsBeforeEarlierOne` |  |
| W4 | `commit_tracker` | A commit needs two members | `OneMemberTwiceIsNoQuorum` |  |
| W4 | `commit_tracker` | A prefix counts only through the last `seq` | **Nothing** | `PrefixBeyondTheLastSeqIsNoVoteForLaterRecords` |
| W4 | `follower` | A backup acknowledges after the write | Seed 4 | `BackupAcknowledgesNeitherCopyOfARecordBeforeItIsDurable` |
| W4 | `follower` | A backup acknowledges no failed write | Seed 404 | `BackupAcknowledgesNoRecordThatItFailedToWrite` |
| W4 | `primary` | A learner's acknowledgment is no vote | **Nothing** | `AcknowledgmentOfLearnerIsNoVote` |
| W4 | `primary` | A vote needs the started epoch | Seed 99 | `PrefixOfAnEarlierEpochIsNoVote` |
| W4 | `serving_primary` | A failed local write is no vote | **Nothing** | `FailedLocalWriteIsNoVote` |
| W4 | `shard` | An answer is for the primary's epoch | **Nothing** | `ConfirmationOfEarlierEpochConfirmsNoRead` |
| W4 | `local_replica` | A repeated append waits for the first | `MatchesReferenceModelAcrossCrashes` | `BackupAcknowledgesNeitherCopyOfARecordBeforeItIsDurable` |
| W4 | `record_index` | The prefix is durable | Seed 28 |  |
| W4 | `log_file` | Log writes are durable | Seed 1 |  |
| W5 | `chunk_writer` | A write beyond the request span is held | `HoldsWritesBeyondRequestSpan` |  |
| W5 | `chunk_writer` | `completed_below` is the oldest incomplete write | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W5 | `sequencer` | A copy joins its uncommitted record | **Nothing** | `CopyOfUncommittedRequestGetsItsResult` |
| W5 | `sequencer` | A copy joins its waiting request | **Nothing** | `CopyOfWaitingRequestGetsItsResult` |
| W5 | `sequencer` | An applied request gets its result | `RetryIsAppliedOnce` |  |
| W5 | `request_table` | IDs below `completed_below` are complete | `RetryIsAppliedOnce` |  |
| W5 | `request_table` | The table ignores older writers | `OrderOfRecordsDoesNotMatter` |  |
| W5 | `request_table` | A new writer resets the table | `OrderOfRecordsDoesNotMatter` |  |
| W5 | `local_replica` | The request table includes the log | Seed 1 |  |
| W6 | `chunk_writer` | A refused write ends only as the oldest | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W6 | `chunk_writer` | Its dependents are sent again | `DependentsOfRefusedWriteCarryCompletedBelowAboveIt` |  |
| W6 | `volume_writer` | A timeout abandons no write | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W6 | `primary_caller` | A transient error is retried | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W6 | `chunk_writer` | A write without space is retried | `OverlappingWritesTakeEffectInIssueOrder` |  |
| W7 | `client` | An open sends fences | `WriterFencesEveryChunkBeforeOpenCompletes` |  |
| W7 | `remote_volume` | An open waits for every fence | `WriterFencesEveryChunkBeforeOpenCompletes` |  |
| W7 | `remote_volume` | A writer refuses a later writer's read response | `client_test` |  |
| W7 | `volume_service` | An open increments `writer_epoch` | Seed 1 |  |
| W7 | `chunk_transitions` | A new chunk has the volume's writer epoch | Seed 3 |  |
| W7 | `sequencer` | A fence conflicts with the whole chunk | `FenceWaitsForUncommittedWritesAndRefusesLaterOnes` |  |
| W7 | `sequencer` | Older writers are refused from a fence's arrival | `FenceWaitsForUncommittedWritesAndRefusesLaterOnes` |  |
| W7 | `serving_primary` | A read carries the writer epoch | **Nothing** | `ReadAndBlockStatusCarryTheEpochOfTheLastFence` |
| W7 | `serving_primary` | Block status carries the writer epoch | **Nothing** | `ReadAndBlockStatusCarryTheEpochOfTheLastFence` |
| W7 | `primary_caller` | Fencing fails the handle | `FencingFailsEverythingPermanently` |  |

### Reads

| Rule | Module | Guard | Noticed before by | New test |
| --- | --- | --- | --- | --- |
| D1 | `remote_volume` | The client checks a read's checksum | `ReadJoinsPartsAndVerifiesChecksums` |  |
| D1 | `serving_primary` | A read needs a usable lease | **Nothing** | `PrimaryWithoutUsableLeaseRefusesRead` |
| D1 | `local_replica_updates` | An image update waits for earlier reads | `store_test` |  |
| D1 | `local_replica_updates` | Dropping records waits for earlier reads | `store_test` |  |
| D1 | `local_replica_reads` | A read includes a running checkpoint's records | `MatchesReferenceModelAcrossCrashes` |  |
| D1 | `local_replica_reads` | A read skips checkpointed records | `ReadTakesOneIo` |  |
| D1 | `local_replica_reads` | Block status includes published records | `MatchesReferenceModelAcrossCrashes` |  |
| D1 | `local_replica_reads` | Block status includes an interrupted checkpoint's records | **Nothing** | `BlockStatusIncludesTheRecordsOfAnInterruptedCheckpoint` |
| D2 | `chunk` | A backup checks the epoch before it confirms | Seed 4 | `SealSurvivesPowerLoss` |
| D2 | `read_confirmer` | Only a voter confirms | **Nothing** | `LearnerConfirmsNoRead` |
| D2 | `read_confirmer` | An unsent round confirms nothing | **Nothing** | `ConfirmationOfUnsentRoundConfirmsNoRead` |
| D2 | `read_confirmer` | A round confirms only earlier reads | **Nothing** | `ConfirmationOfEarlierRoundConfirmsNoLaterRead` |
| D2 | `serving_primary` | A read waits for confirmation | Seed 19 | `AnswerWaitsForConfirmation` |
| D2 | `serving_primary` | Block status waits for confirmation | **Nothing** | `AnswerWaitsForConfirmation` |
| D2 | `shard` | An absent replica confirms nothing | Seed 62 | `ReplicaAnswersOnlyToItsOwnId` |

### Checkpoints and catch-up

| Rule | Module | Guard | Noticed before by | New test |
| --- | --- | --- | --- | --- |
| C1 | `commit_tracker` | `stable_seq` needs two prefixes | `StableSeqNeedsTwoGapFreeLogs` | `PrimaryCheckpointsOnlyWhatTwoMembersHold` |
| C1 | `follower` | A probe's `stable_seq` needs the started epoch | **Nothing** | `BackupTakesStableSeqOnlyInTheEpochThatItHasStarted` |
| C1 | `primary` | Nothing is stable before the primary serves | Seed 20 | `RecoveredRecordIsNotStableBeforeThePrimaryServes` |
| C1 | `primary` | Nothing is stable before the members are stored | Seed 69 | `PrimaryServesOnlyAfterItsVotersAreStoredAsMembers` |
| C1 | `primary` | Only a started follower is probed | **Nothing** | `PrimaryProbesNoFollowerThatHasNotStarted` |
| C1 | `serving_primary` | The primary checkpoints only stable records | Seed 1 | `PrimaryCheckpointsOnlyWhatTwoMembersHold` |
| C1 | `record_index` | Only stable records reach the image | Seed 3 |  |
| C1 | `verifier` | A repair asks only for a stable `seq` | **Nothing** | `RepairAsksItsSourceForExactlyTheStableSeq` |
| C2 | `replica` | A seal retains the listed records | **Nothing** | `SealedReplicaRetainsTheRecordsThatItListed` |
| C2 | `replica_group` | Records are retained for a lagging follower | **Nothing** | `PrimaryRetainsRecordsForALaggingFollower` |
| C2 | `image_update` | The image is synced before its checkpoint | Seed 1 |  |
| C2 | `image_update` | A new image's directory is synced | Seed 1 |  |
| C2 | `follower_link` | A prefix counts only in the started epoch | **Nothing** | `PrefixOfAnEarlierEpochEndsNoRetention` |
| C2 | `local_replica_updates` | A checkpoint is durable before records are dropped | Seed 44 |  |
| C2 | `local_replica_updates` | An interrupted checkpoint is repeated whole | Seed 665 | `InterruptedCheckpointIsRepeatedWholeWithASmallerCache` |
| C2 | `image_update` | Blocks are synced before their table | Seed 48 |  |
| C2 | `log_reclaim` | The log's tail keeps live entries | Seed 1 |  |
| C2 | `log_reclaim` | The log's tail keeps unfinished batches | Seed 1 |  |
| C3 | `chunk` | A seal cancels the requests of lower epochs | **Nothing** | `SealEndsTheRequestsOfLowerEpochs` |
| C3 | `chunk` | A source answers only in its sealed epoch | **Nothing** | `SourceAnswersOnlyInItsSealedEpoch` |
| C3 | `follower` | Catch-up needs the started epoch | **Nothing** | `BackupTakesStableSeqOnlyInTheEpochThatItHasStarted` |
| C3 | `log_sync` | A copy installs the request table | Seed 206 | `CopyInstallsTheRequestTableOfItsSource` |
| C3 | `log_sync` | A copy installs the checkpoint of its beginning | Seed 3 |  |
| C3 | `peer_service` | A source has reached the copy's target | **Nothing** | `SourceBelowTheTargetOfACopySendsNoBlock` |
| C3 | `peer_service` | Checksum of fetched records | **Nothing** | `FollowerLogsOnlyTheRecordThatItFetched` |
| C3 | `peer_service` | Checksum of transferred blocks | **Nothing** | `BlocksThatFailTheirChecksumAreRefused` |
| C3 | `local_replica_updates` | A copy suspends checkpoints | Seed 3 |  |
| C3 | `local_replica_updates` | A copy's target is above the checkpoint | `MatchesReferenceModelAcrossCrashes` |  |
| C3 | `local_replica_updates` | Blocks older than the image or the target are refused | **Nothing** | `BlocksFromBeforeTheTargetOfTheCopyAreRefused` |
| C3 | `local_replica_updates` | A copy's offset skips no range | **Nothing** | `CopyResumesAtTheFirstRangeThatItLacks` |
| C3 | `log_sync` | A copy names its target to the source | **Nothing** | `CopyInstallsTheRequestTableOfItsSource` |
| C4 | `log_merge` | A started log reaches `image_valid_at` | `LogMustReachNewestCopiedBlock` | `StartAccountsForBlocksThatStillWaitForTheImage` |
| C4 | `follower` | No acknowledgment below `image_valid_at` | **Nothing** | `ReplicaAcknowledgesNoRecordUntilItsLogReachesItsImage` |
| C4 | `peer_service` | A repair needs the started epoch | **Nothing** | `ReplicaThatHasNotStartedIsNeitherRepairedNorCompared` |
| C4 | `peer_service` | No repair during a copy | **Nothing** | `ReplicaIsNotRepairedDuringACopy` |
| C4 | `peer_service` | A digest needs the started epoch | **Nothing** | `ReplicaThatHasNotStartedIsNeitherRepairedNorCompared` |
| C4 | `peer_service` | Blocks carry `valid_at` | Seed 6 |  |
| C4 | `serving_primary` | Verification holds checkpoints | **Nothing** | `VerificationHoldsCheckpointsAtItsSeq` |
| C4 | `verifier` | Verification asks only replicas in sync | **Nothing** | `VerificationAsksNoReplicaThatHasNotStarted` |
| C4 | `local_replica_updates` | An image update is announced durably | `InterruptedCheckpointIsRepeatedWhole` |  |
| C4 | `local_replica_updates` | Copied blocks raise `image_valid_at` | Seed 6 |  |
| C4 | `local_replica_reads` | A read waits for `image_valid_at` | **Nothing** | `ReadWaitsUntilTheCheckpointReachesTheCopiedBlocks` |
| C4 | `local_replica_reads` | A source passes `image_valid_at` on | Seed 51 |  |
| C4 | `local_replica_reads` | An export includes a running checkpoint's records | `store_test` |  |
| C4 | `local_replica_reads` | A digest is not below the image | `DigestDependsOnContentsAndOffsetsOnly` |  |
| C4 | `verifier` | A repair's source reaches the checkpoint limit | **Nothing** | `RepairAsksItsSourceForExactlyTheStableSeq` |
| C4 | `verifier` | An overwrite needs two equal replicas | **Nothing** | `ThreeDifferentReplicasAreNotRepaired` |

### Primary change

| Rule | Module | Guard | Noticed before by | New test |
| --- | --- | --- | --- | --- |
| R | `chunk_transitions` | A grant raises the epoch | Seed 1 |  |
| R | `chunk_table` | A revoked grant ends the primary | Seed 250 | `RevokedGrantEndsServiceAndIsNotTakenAgain` |
| R | `chunk_table` | An epoch's grant is taken once | **Nothing** | `RevokedGrantEndsServiceAndIsNotTakenAgain` |
| R | `assignment_table` | A grant is for this boot count | Seed 1 |  |
| R | `chunk_rules` | A grant ends with its process | Seed 1 |  |
| R1 | `chunk` | A seal stops the follower role | Seed 2 |  |
| R1 | `chunk` | A seal stops the primary role | **Nothing** | `SealedPrimaryAdmitsNoWrite` |
| R1 | `primary` | A reported higher seal ends the epoch | **Nothing** | `PrimaryReleasesItsEpochWhenABackupReportsAHigherSeal` |
| R1 | `recovery` | A merge needs two replies | Seed 3 | `MergeWaitsForASecondReply` |
| R1 | `recovery` | A merge needs the required seals | `NewReplicasNeverServeAnEmptyChunk` | `MergeWaitsForARequiredSeal` |
| R1 | `recovery` | A damaged replica stays if it is required | **Nothing** | `MergeIncludesDamagedReplicaWhoseSealIsRequired` |
| R1 | `recovery` | A damaged replica stays if only two reply | **Nothing** | `MergeIncludesDamagedReplicaOfAQuorumOfTwo` |
| R1 | `recovery` | The primary's own seal is durable first | **Nothing** | `PrimarySealsNoMemberBeforeItsOwnSealIsDurable` |
| R1 | `recovery` | A refused seal ends the recovery | **Nothing** | `RefusedSealEndsTheRecovery` |
| R1 | `replica` | The epoch is checked before a seal's write | **Nothing** | Redundant |
| R1 | `replica` | The epoch is checked after a seal's write | **Nothing** | Redundant |
| R1 | `replica` | A seal is durable before its reply | **Nothing** | `ReplyWaitsUntilTheSealIsDurable` |
| R1 | `replica` | A restart keeps the sealed epoch | Seed 68 | `SealSurvivesPowerLoss` |
| R1 | `local_replica` | A seal waits for earlier appends | `SealWaitsForEarlierAppends` | `ReplyListsThePendingAppends` |
| R1 | `local_replica` | A seal is logged | `ReadThatOverlapsDiskFailureReportsTheFailure` |  |
| R1 | `local_replica` | Only durable records are listed | `MatchesReferenceModelAcrossCrashes` |  |
| R1 | `log_reclaim` | A superseded snapshot is not copied forward | Seed 181 | `SnapshotThatIsBeingCopiedForwardDoesNotUndoASeal` |
| R2 | `log_merge` | Only the highest `started_epoch` counts | `RecordDroppedByEarlierMergeDoesNotReturn` |  |
| R2 | `log_merge` | The highest checkpoint is taken | `UnitesRecordsAndFillsGapsWithNoops` |  |
| R2 | `log_merge` | The records are united | `UnitesRecordsAndFillsGapsWithNoops` |  |
| R2 | `log_merge` | Gaps become no-ops | `UnitesRecordsAndFillsGapsWithNoops` |  |
| R2 | `recovery` | A started epoch is not merged again | **Nothing** | `EpochThatAMemberHasStartedIsNotMergedAgain` |
| R3 | `log_merge` | The stable epoch is that of the highest checkpoint | `EpochThatMadeNothingStableLeavesOlderLogsValid` |  |
| R3 | `log_merge` | A started log reaches the local checkpoint | **Nothing** | `StartedLogReachesACheckpointAboveTheMergedLog` |
| R3 | `log_merge` | Own records count only from the stable epoch on | `ReplicaOfOlderEpochMustCopy` |  |
| R3 | `log_merge` | Missing records are found by identity | `ReplicaOfMergedEpochKeepsRecordsBelowCheckpoint` |  |
| R3 | `chunk` | A start seals its epoch | Seed 1 |  |
| R3 | `follower` | A started follower ignores a repeated start | **Nothing** | Redundant |
| R3 | `log_sync` | A start waits for its fetched records | **Nothing** | Redundant |
| R3 | `log_sync` | A start waits for earlier appends | **Nothing** | Redundant |
| R3 | `log_sync` | A start waits for image changes | **Nothing** | `StartAccountsForBlocksThatStillWaitForTheImage` |
| R3 | `log_sync` | A start ends an open copy | **Nothing** | `StartEndsACopyOfAnEarlierEpoch` |
| R3 | `log_sync` | A fetched record has a requested identity | **Nothing** | `FollowerLogsOnlyTheRecordThatItFetched` |
| R3 | `log_sync` | A fetched record has the chunk's ID | **Nothing** | `FollowerLogsOnlyTheRecordThatItFetched` |
| R3 | `recovery` | Sources hold the merged epoch's log | **Nothing** | `ReplicaOfAnOlderEpochIsNoSource` |
| R3 | `local_replica` | Recovery drops voided records | `SealRestartAndDeletionRemoveFiles` |  |
| R3 | `local_replica` | A start needs durable records | `StartVoidsUnlistedRecordsAndRefusesMissingOnes` |  |
| R3 | `local_replica` | A start voids other records | Seed 10 | `ReadDoesNotReturnAPublishedRecordThatAStartVoided` |
| R3 | `record_index` | Records are found by identity | Seed 10 | `SourceServesRecordsByIdentity` |
| R3 | `record_index` | A voided record is unpublished | **Nothing** | Redundant |
| R3 | `local_replica_updates` | A checkpoint records its stable epoch | Seed 23 |  |
| R3 | `local_replica_updates` | A copy records its stable epoch | **Nothing** | `CopiedCheckpointCountsAsStableInTheSealedEpoch` |
| R3 | `overflow_file` | An overflow file is durable | `StartedRecordsSurviveRestartAndCheckpointRemovesTheirFiles` |  |
| R3 | `overflow_file` | Its directory is synced | `StartedRecordsSurviveRestartAndCheckpointRemovesTheirFiles` |  |
| R3 | `record_index` | A released record is unpublished | **Nothing** | Redundant |
| R3 | `logged_record` | An overflow record is live only after a start | `SealRestartAndDeletionRemoveFiles` | `RecordInAnOverflowFileIsNotLiveBeforeAStartListsIt` |
| R4 | `primary` | Another member has started | Seed 9 | `MembersMayBeStoredOnlyAfterTwoNewOnesHaveStarted` |
| R4 | `primary` | Another started member can vote | `PromotedLearnerVotesOnlyAfterSavingItsPromotion` | `PrimaryServesOnlyIfAnotherMemberCanVote` |
| R4 | `serving_primary` | Recovered records are published | Seed 1 |  |

### Membership

| Rule | Module | Guard | Noticed before by | New test |
| --- | --- | --- | --- | --- |
| M1 | `primary` | A vote needs `can_vote` | **Nothing** | `AcknowledgmentOfMemberThatCannotVoteCommitsNothing` |
| M1 | `primary` | The members are stored before serving | Seed 2 | `PrimaryServesOnlyAfterItsVotersAreStoredAsMembers` |
| M1 | `primary` | The primary can vote | `PromotedLearnerVotesOnlyAfterSavingItsPromotion` | `PrimaryServesOnlyIfItCanVote` |
| M1 | `replica_group` | The next members are the voters | Seed 2 | `MembersMayBeStoredOnlyAfterTwoNewOnesHaveStarted` |
| M1 | `replica_group` | Stored members: no `next_members` remain | **Nothing** | `PrimaryServesOnlyAfterItsVotersAreStoredAsMembers` |
| M1 | `replica_group` | Stored members include the primary | **Nothing** | `PrimaryServesOnlyAfterItsVotersAreStoredAsMembers` |
| M1 | `replica_group` | Stored members include the voters | **Nothing** | `PrimaryServesOnlyAfterItsVotersAreStoredAsMembers` |
| M1 | `assignment_table` | A promoted learner votes after saving its promotion | `PromotedLearnerVotesOnlyAfterSavingItsPromotion` |  |
| M1 | `heartbeat_service` | A report is for the present epoch | **Nothing** | `ReportOfAnEarlierEpochStoresNoMembers` |
| M1 | `heartbeat_service` | A report is from the grant's process | **Nothing** | `ProcessThatDoesNotHoldTheGrantCannotReportOnIt` |
| M1 | `chunk_rules` | In sync refers to the present process | **Nothing** | `RestartedBackupIsInSyncOnlyOnceThePrimaryReportsItsNewProcess` |
| M1 | `chunk_rules` | A replacement needs two others in sync | **Nothing** | `MemberIsReplacedOnlyWhileTheOtherTwoAreInSync` |
| M1 | `reconciler` | A promotion needs the next members in sync | `LearnerThatThePrimaryCannotReachIsReplaced` | `LearnerIsPromotedOnlyWhileTheNextMembersAreInSync` |
| M1 | `reconciler` | The next members have saved the learner | `PromotionWaitsUntilTheMembersThatStayHaveSavedTheLearner` |  |
| M1 | `reconciler` | Members are stored after two have started | Seed 2 |  |
| M1 | `assignment_table` | A learner reports that it cannot vote | **Nothing** | `LearnerThatHasNotSavedItsRecordReportsThatItCannotVote` |
| M1 | `chunk_rules` | The leaving member does not lead a promotion | Seed 156 | `MemberThatLeavesIsNotThePrimaryOfThePromotion` |
| M2 | `chunk_transitions` | A lost replica stays lost | Seed 33 |  |
| M2 | `shard` | A message names this replica's ID | **Nothing** | `ReplicaAnswersOnlyToItsOwnId` |
| M2 | `chunk_table` | An older assignment is refused | **Nothing** | `OlderAssignmentDoesNotBringBackADeletedReplica` |
| M2 | `chunk_table` | A complete assignment unassigns the rest | Seed 10 | `ReplicaThatACompleteAssignmentOmitsStopsAnswering` |
| M2 | `chunk_table` | A creation stores the version | Seed 1 |  |
| M2 | `chunk_table` | A deletion stores the version | **Nothing** | `OlderAssignmentDoesNotBringBackADeletedReplica` |
| M2 | `chunk_table` | Only a newer assignment creates a replica | Seed 47 | `AbsentReplicaIsLostAndNotCreatedAgain` |
| M2 | `chunk_table` | Only an unassigned replica is deleted | **Nothing** | `DeletionSparesAssignedReplicaAndAnotherId` |
| M2 | `chunk_table` | A deletion names the replica's ID | **Nothing** | `DeletionSparesAssignedReplicaAndAnotherId` |
| M2 | `chunk_table` | A new replica is sealed | **Nothing** | `NewReplicaHasSealedTheEpochOfItsAssignment` |
| M2 | `chunk_table` | A new replica waits for the durable version | **Nothing** | `NewReplicaAnswersOnlyAfterItsVersionIsDurable` |
| M2 | `chunk_table` | The stored replica has the assigned ID | **Nothing** | `StoredReplicaWithAnotherIdIsNotTheAssignedOne` |
| M2 | `chunk_table` | A damaged replica is reported as lost | Seed 22 |  |
| M2 | `registration_service` | Only a redundant damaged store is erased | `DamagedDirectoryIsErasedOnlyOnceTwoOtherCopiesExist` |  |
| M2 | `chunk_rules` | An intact replica is on the present disk | Seed 2 |  |
| M2 | `chunk_rules` | An intact replica is not reported as lost | Seed 33 |  |
| M2 | `assignment_builder` | Deletion needs three replicas in sync | Seed 10 |  |
| M2 | `assignment_builder` | An unknown volume's replica is kept | `NoEpochOrIdIsReusedAndLaterVolumesAreRecovered` | `ReplicaOfAnUnknownVolumeIsNotDeleted` |
| M2 | `chunk_record` | An assignment is for this disk | Seed 2 |  |
| M2 | `store` | A new replica reuses no damaged one | Seed 22 |  |
| M2 | `startup` | A directory with files but no identity is refused | **Nothing** | `DirectoryThatLostOnlyItsIdentityIsNotFormatted` |
| M2 | `chunk_rules` | A new primary's replica is intact | Seed 2 |  |
| M2 | `assignment_builder` | No deletion while the chunk's record is being written | **Nothing** | `ReplicaIsNotDeletedWhileItsNodeIsBeingAddedAsLearner` |
| M2 | `assignment_builder` | No deletion of an assigned replica | **Nothing** | `StaleReportOfAMemberDeletesNoAssignedReplica` |
| M2 | `local_replica` | A repeated creation keeps the seal | **Nothing** | `RepeatedCreationDoesNotLowerTheSeal` |
| M3 | `follower_link` | A status of an earlier process is ignored | **Nothing** | `DelayedStatusOfEarlierProcessIsIgnored` |
| M3 | `startup` | A boot draws a new token | `RollbackToAnEarlierBootIsDetectedAfterRestartsWithoutAController` |  |
| M3 | `startup` | The boot count is stored before registration | Seed 1 |  |
| M3 | `startup` | A reset disk gets a new ID | Seed 2 |  |
| M3 | `registration_service` | The boot count has risen | Seed 89 | `DiskThatRepeatsABootCountIsRefused` |
| M3 | `registration_service` | The disk ID is the registered one | **Nothing** | `DiskWithAnUnknownIdIsReset` |
| M3 | `registration_service` | The disk knows its last registration | `RollbackToAnEarlierBootIsDetectedAfterRestartsWithoutAController` | `DiskFromBeforeTheLastRegistrationIsRefused` |
| M3 | `registration_service` | The log positions have not fallen | `PeersWitnessARollbackWithinOneBoot` | `DiskBelowThePositionOfItsLastHeartbeatIsRefused` |
| M3 | `registration_service` | A new leader waits for witnesses | `DamagedDirectoryIsErasedOnlyOnceTwoOtherCopiesExist` | `NewLeaderWaitsForWitnessesBeforeItAdmitsADisk` |
| M3 | `registration_service` | Witnesses are asked for positions | `PeersWitnessARollbackWithinOneBoot` | `NewLeaderWaitsForWitnessesBeforeItAdmitsADisk` |
| M3 | `registration_service` | A copy of a running directory is refused | `CopyOfARunningDirectoryIsRefused` |  |
| M3 | `heartbeat_service` | An earlier process's heartbeat is refused | `DirectoryMovedToAnotherMachineWaitsForTheOldLeases` | `HeartbeatOfAnEarlierProcessIsRefused` |
| M3 | `heartbeat_service` | Heartbeats raise the positions | **Nothing** | `DiskBelowThePositionOfItsLastHeartbeatIsRefused` |
| M3 | `startup` | The registration is stored on the disk | `DirectoryOfAnotherClusterIsRefused` |  |
| M3 | `log` | The position rises with each requested change | `PositionRisesOnlyWithRequestedChanges` |  |
| M4 | `local_replica` | A missing image drops its replica | `MissingImageDropsOnlyItsReplica` |  |
| M4 | `local_replica` | A missing started record drops its replica | `DamagedFileFailsReadsAndDropsItsReplicaAtRecovery` |  |
| M4 | `local_replica` | A damaged record drops its replica | `DamagedRecordDropsItsReplicaAtRecovery` |  |
| M4 | `log_file` | Recovery syncs the log | `MatchesReferenceModelAcrossCrashes` |  |
| M4 | `log_recovery` | A block newer than the superblock is corruption | **Nothing** | `SuperblockOfAnEarlierGenerationFailsRecovery` |
| M4 | `log_recovery` | A block of an earlier generation is ignored | `DroppedBatchNeverReturns` |  |
| M4 | `log_recovery` | Batches declare the durable position | `DamagedDirectoryBelowLaterBatchFailsRecovery` |  |
| M4 | `log_recovery` | Only a batch above it may be torn | `store_test` |  |
| M4 | `log_recovery` | The scan passes holes | `MatchesReferenceModelAcrossCrashes` |  |
| M4 | `log_recovery` | A hole below the durable position is corruption | `DamagedDirectoryBelowLaterBatchFailsRecovery` |  |
| M4 | `log_recovery` | An end below the durable position is corruption | `ZeroedLogFailsRecovery` |  |
| M4 | `log_recovery` | Recovery fills holes | `MatchesReferenceModelAcrossCrashes` |  |
| M4 | `overflow_file` | Recovery syncs overflow files | **Nothing** | `OverflowFileThatRecoveryFindsIsMadeDurable` |
| M4 | `store` | Recovery syncs the directory | **Nothing** | `ImageFileThatRecoveryFindsIsMadeDurable` |
| M4 | `log_reclaim` | The durable position excludes unfinished batches | Seed 27 |  |
| M4 | `log_reclaim` | An idle log stores its durable position | `DamagedRecordDropsItsReplicaAtRecovery` |  |
