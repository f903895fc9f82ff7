# Thirty bugs planted blind

**Problem.** Our own planted bugs are always caught, since each is written beside its test. Of 29 that someone else had planted blind, only 19 were
([wrong-values](../design/wrong-values.md)). The aim after closing those gaps was nine in ten.

**Method.** Someone who had read the code, but no test, mutant, journal entry or line of the simulator, wrote 30 patches by hand, and fixed the list before running anything.
Each was judged at ea4a2d6 by the tests of `make test`, without the race detector: its own package first, and then the packages that use it, until one failed.
Each failure was read, and the same test was seen to pass without the bug.

**Result: 28 of 30 were caught.** That is the figure; the tests that were added afterwards do not count.

| | the bug | in | first caught by |
|---|---|---|---|
| 1 | A new seat inherits the old one's acceptance. | raft/seat.go | `TestVolumesThatAllMissedARebootWaitForVouchingAndHaveEveryWrite` |
| 2 | Learners are named among the stores to accept. | raft/seat.go | `TestALearnerIsGivenASeatAndMakesNoAcceptedMajority` |
| 3 | Any founder may replace a blank replica. | replica/founding.go | `TestAnOrderToDeleteAReplicaHoldsOnlyForItsBootItsProposerAndWhileItIsBlank` |
| 4 | A recovery forgets the level of the files. | replica/recovery.go | `TestARecoveredGroupHasTheLevelThatItsFilesHaveReached` |
| 5 | A recovery ignores a leader that only a peer hears. | replica/recovery.go | `TestNoGroupIsRecoveredWhileAnyoneHearsALeader` |
| 6 | The first tentative entry gets a firm stamp. | replica/stamp.go | `TestARecoveryStopsOnceItHearsALeaderAndLeavesNothingThatIsBelieved` |
| 7 | A snapshot's header has the latest members. | raft/snapshot.go | `TestASnapshotsHeaderIsOfItsOwnIndexAndNotOfTheEndOfTheLog` |
| 8 | A read takes the answer to an earlier boot. | raft/read.go | `TestAnAnswerToAnEarlierBootIsIgnored` |
| 9 | A promotion checks the snapshot's level, not the log's. | raft/membership.go | `TestALearnerIsPromotedOnlyOnceItHasPinnedTheLevel` |
| 10 | Restored results do not count towards their bound. | replica/session.go | `TestASmallTableKeepsItsBoundsAndIsWholeInItsSnapshot` |
| 11 | A pulled snapshot's checksum is compared with itself. | replica/transfer.go | `TestAPullThatGoesWrongAtAnyChunkInstallsNothingAndIsMadeAgain` |
| 12 | A query beside a failed Apply is answered. | replica/query.go | `TestAQueryBesideAnApplyThatFailsIsNotAnsweredFromWhatThatLeft` |
| 13 | A mismatch outlives its mirror. | store/record.go | `TestOfflineRollbackReportsAMismatchOnceAndThenCopiesAfresh` |
| 14 | Close hides a failed write of STORE. | store/record.go | `TestTheWayBackNeedsNoFreeSpace` |
| 15 | Only a batch's last pin decides whether floors rise. | store/writer.go | the simulator, seed 397 |
| 16 | A backup misses that the log was rewritten. | store/backup.go | `TestABackupOfAGroupThatChangesUnderItIsOfOneMoment` |
| 17 | Joining a cluster forgets an earlier acceptance. | store/identity.go | `TestAcceptanceOutlastsJoiningPowerLossRebootsAndMigration` |
| 18 | A held snapshot stays with the former authority. | store/switch.go | `TestASupersededSnapshotStaysReadableAcrossASwitchAndADrop` |
| 19 | A checkpoint misses a moved entry, by one. | flat/index.go | `TestAFailureAtAnyStepAndAgainInRecoveryLosesNothingSynced` |
| 20 | A linked blob's name is not synced. | blobdir/blobdir.go | the backends' contract, `ASharedBlobOutlivesEitherInstance` |
| 21 | An empty batch is not synced. | bolt/write.go | the backends' contract, `UpdatesTakeEffectInTheDeclaredOrder` |
| 22 | A banned host still counts as known. | transport/identity.go | `TestAFoundingThatWaitsForARetiredPeerCanBeCorrected` |
| 23 | An entry inherits the application level of the one before. | wire/v2/encode.go | the dialects' contract, `EveryFieldComesBackHoweverTheStreamIsCut` |
| 24 | A session forgets that an attempt was in doubt. | session.go | `TestASessionNeitherRenamesNorDeniesAWriteThatWasOnceInDoubt` |
| 25 | Half of the voters pass for an accepted majority. | fleet/accept.go | `TestACommandThatNeedsAcceptanceSaysSoFirstAndGoesOnAfterwards` |
| 26 | A drain does not renew the host's report. | fleet/restart.go | **nothing** |
| 27 | The way back has the state of its mildest hindrance. | fleet/way_back.go | **nothing** |
| 28 | A frozen page shares its large values. | kv/table.go | `TestTableActsAsAMapAndFrozenCopiesNeverChange` |
| 29 | `SET IFEQ ""` matches a missing key. | kv/machine.go | `TestCommandsTellAnEmptyValueFromNoneAndTakeEffectWholeOrNotAtAll` |
| 30 | A slot opens before its failure is reported. | kv/order.go | `TestClosuresBeyondTheTableHoldEverySlotUntilTheLastOnesTimeIsUp` |

**The survivors** are now in [mutants/](../../test/mutants), each with a new test. So is 15, since any edit reshuffles the seeds.
- With 26, a crash just before the drain passes for the restart. A test had that crash, but in a rollout, where the driver sees the wrong release and tries again.
  A rolling restart sees the right one, reports success, and leaves the host drained.
- With 27, status calls the way back open beside a failed mirror. The test had every hindrance, but only one at a time.

**What the figure does not show.** Thirty is a small sample: the true share may lie anywhere from about 78 to 99 in 100 (95% confidence). Two of the three bugs in `fleet` survived, so the next
round should look there. All the bugs change a few lines within one function, and none is a race. The planter knew the kinds that the last round had missed,
for which the tests had just been written, and happened on at least two bugs that were already among the mutants (11 and 24).
