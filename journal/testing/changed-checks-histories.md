# Checks that changed with imports as new clusters, and ordered histories

## Imports (core-60)

| check | change | why it is as strict |
|---|---|---|
| `TestTheOriginalOfASurvivorsStoreDoesNotRefuteItsRecovery`, `TestACopyFromAnEarlierRehearsalDoesNotRefuteTheSurvivorsRecovery`, `TestARehearsalThatAddsTheLiveHostsLeavesTheirReplicasInPlace` | Expected failures that are now ordinary tests. | Unchanged. |
| `TestVotersThatHaveMetARehearsalServeOnceTheSurvivorsRealStoreAnswers` | Replaced by `TestVotersThatHaveMetARecoveryWaitForAVouchingThoughEveryVoterAnswers`. | It demanded the deleted rule, and the opposite of the first test above. |
| `TestAVoterThatHasMissedItsPromotionServesAfterARehearsalWithNoCommand`, expected to fail | Deleted. | It demanded more of that rule. A rehearsal no longer reaches a voter: `TestLiveHostsServeBesideARehearsalThatHasRetiredThem`. |
| `TestAfterARehearsalAGroupServesOrItsStatusAsks...` | Renamed `TestAfterAMistakenRecovery...`. | Unchanged. |
| tests and scripts that put an import back among live hosts | They name the live cluster. The ledger's whole-fleet restore and `restored-second-volume.sh` use a new one. | No assertion changed. |
| the planted bugs `history-recovery-met-by-an-old-copy`, `-refuted-by-a-majority`, `-refuted-by-an-old-copy`, `-survivor-lost-from-sight`; the model's `SURVIVOR_NOT_TRACKED`, `ANY_STORE_REFUTES`, `UNPROVEN_MEETING_COUNTS`, `REHEARSAL` | Deleted with their code. `-of-a-learner-forgotten` now keeps the proof. | Their tests remain. The model gains `ORIGINAL`, which holds, and `PROVEN_STORE_REFUTES`, the former rule, which fails. |

## Histories (core-62)

| check | change | why it is as strict |
|---|---|---|
| `TestTheSurvivorOfAnUnrecordedRecoveryStopsThoughTheNextIsCutOffToo`, `TestASoleVoterThatIsAheadOfTheRecordServesOn`, `TestAHistoryThatTheRecordLacksStopsThoughItHasSeveralVoters` | Expected failures that are now ordinary tests. | Unchanged, but on the fake clock. |
| `TestAGroupWhoseHistoryIsNotOnRecordMovesOffADeadHost`, expected to fail | Its fixture is a directory that was really restored. | A recovery that was cut off stood in for that, and must now not move. It also reads the write back. |
| `TestARivalRecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves`, `TestAMoveTakesUpAnUnrecordedHistoryIfNoPlacedHostHasTheRecordedOne` | Replaced by `TestOnlyGroupRecoverFinishesARecoveryThatWasCutOff` and the test above. | They had a move finish a recovery. The new test has both their setups, demands a refusal and silence, and then the same record. |
| `TestARecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves` | The repair must fail until the recovery is run again. | The rest is unchanged. |
| `TestAMoveDoesNotTakeUpAnUnrecordedRivalThoughItsHostIsPlaced` | Other words in the refusal. | It still demands the refusal. |
| `TestTwoRecoveriesOfOneGroupDeleteNeither` | Replaced by `TestTheEarlierOfTwoRecoveriesStopsWhenTheyMeetAndIsNotDeleted`. | It had both serve. Now one must stop, also after a restart, and both counts are still read. |
| `TestASecondRecoveryOfOneSideDoesNotReplaceTheOther` | Replaced by `TestASideThatLaterRecoveriesReplaceIsSetAsideWithItsWrites`. | **Weaker by design:** the later side now replaces the earlier once the operator adds its host. The 52 writes must be readable from the set-aside file. |
| `TestARecoveryPutsBackOnlyACopyOfTheDirectorysOwnLog` | Renamed `...OfAHistoryThatItReplaces`. The copy of an earlier recovery is now put back. | A case for a later recovery is added, and must be refused. |
| `TestTheDirectorysCellIsRestoredTwiceFromTheSameBackups` | The refusal and the runbook's steps are gone. | The second restore must succeed without them. |
| `TestStatusIsNotHealthyWhileItSeesTwoHistoriesOfAGroup` | The rival has the lower epoch and the higher term. | It assumed that rivals have no order. |
| `TestCopiesThatAreMergedHaveTheLaterVersionAndTheFullerRecord` | Two lists that differ give their union. | The last is the same. |
| `TestARecoveryWaitsAWholeTimeoutAfterTheLastLeaderAndHearsOnlyItsOwnProbes` | It demands a later incarnation, and not one made from the probe's number. | The earlier call must still fail. |
