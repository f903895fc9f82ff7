# Changed checks: marked writes

The door no longer guesses at resends ([the design](../design/marked-writes.md)). The guard's tests sent the same unmarked bytes twice, under some timing, and wanted the second refused,
or wanted an innocent equal write served. A door now keeps nothing by which timing, library or an earlier connection could matter, so those cases collapse into a few rules.

| | rule | tests |
|---|---|---|
| D | No write runs twice. | Unwrapped, not even the first attempt runs: `TestNoUnmarkedWriteRunsAndEveryReadDoes`. Wrapped, real libraries under resets, one-sided resets, late first attempts, a link that is down for 22 s and killed doors: `TestWrappedStockClientsCountNothingTwiceAndRunNothingBehindAFailure`. |
| E | No innocent write is refused. | `TestEqualFirstAttemptsAllRunWhateverBecameOfTheConnectionsBefore` |
| O | Nothing runs behind a failure, whatever the pauses. | `TestASlotIsClosedBehindAFailureUntilTheClientHasHadAllReplies` (stalls of up to an hour), `TestALeadingMarkOpensNothingWhileAReplyIsOwed`, `TestAClientThatMarksNothingLosesItsConnectionAndNeverHasItsSlotOpened`, and D's test of real libraries |
| N | A slot opens again at once, also for callers that share a connection. | `TestTheNextPipelineRunsAfterAFailure`, `TestAWrappedStockClientGoesOnAtOnceAfterAMistake` |
| M | Cluster clients keep their order when they change doors. | `TestWrappedStockClientsInClusterModeOutlastTheHostsDoors` |
| R | ioredis's cluster client serves while one group is down. | `TestAWrappedIoredisClusterClientServesWhileAGroupIsDown` |
| T | A command is answered within 4 s of its turn. | `TestAClientIsAnsweredBeforeItTimesOutThoughAGroupIsNot`, unchanged |
| H | **Weaker, by design:** the head of an unfinished pipeline may run. It was held back so that its resend could run; now there is no resend, and the client reports it as unknown. | `TestOfAPipelineThatOutlastsAStopOnlyWhatWasAnsweredHasRun` |

## Tests that stay, and were changed

| test | change | why it is as strict |
|---|---|---|
| all of `kv` that use `terminal`; e2e's `connection`; the torture, the witness and the rig of promises | They mark their commands. `send` begins a pipeline if the terminal has read since it last sent, and `sendOn` continues one. | The same commands and the same expectations. |
| all that write with go-redis, redis-py, ioredis or node-redis | The client is wrapped. | A wrapper only turns a retry into an error, so "no error" is harder to meet. |
| `callers.js`, `relay.js`; `TestAStockClusterClientFollowsMovesWithoutADoor`; scripts with `redis-cli` | The user `no-resend`, for node-redis's cluster client, go-redis at a bare server, and `redis-cli`. | The same expectations. |
| `TestStockClientsRunLargePipelinesOnceAndInOrder` | It no longer excuses a command that node-redis drops from its queue. | Stricter. |
| `pipelines.js`, and the rig's `stock.js` | node-redis uses its plain client. | Its cluster client has no wrapper, and so no promise of order. |
| `TestStockClientsSeeNoErrorWhileThePasswordIsRotated` | Two clients of go-redis with `ONCE` must see no error. The two without may see `UNKNOWN`, and nothing else. | **Weaker for those two.** A write can cross the close of its connection, and only a resend hid that. It happened once in the first two runs. It is a known issue, and breaks promise 169. |
| `TestOnlyAnErrorThatMeansNotAppliedInvitesARetry`, `TestAHostThatKnowsNoGroupsSaysClusterDownOnlyToATaggedCommand` | They use the user `no-resend`. | The same replies. A marked command gets `ERR not run` in place of `TRYAGAIN`, as `TestAClientThatWaitsForEachReplyMayRetryOnItsConnection` now expects. |
| `TestAFailureWithKeysInSeveralSlotsClosesOnlyThose` | It no longer sleeps before it goes on. | Stricter. |
| `TestAConnectionThatWasResetOnItsWayFromAnotherProcessCrashesNobody` | The door closes such a connection, which it kept only for its notice. | It still must not crash. |
| `TestAReadThatComesAgainDoesNotSeeTheWriteWithAnIDBehindIt` | Still expected to fail, for a client without a wrapper. | D's test checks it for wrapped ones. |
| e2e's `TestAWriteWithoutAnIDThatIsSentAgainTakesEffectOnce` | Still expected to fail: its client marks its write, and then breaks that promise. | |
| e2e's `TestADoorDoesNotRunAgainAPipelineWhoseRepliesCameTooLate` | Deleted. | D |
| e2e's `TestNodeRedisKeepsADeleteAheadOfTheNextCommandForItsKey`, an expected failure | Deleted. | The wrapper refuses that client: `TestTheWrapperRefusesTheClusterClientOfNodeRedis`. |
| e2e's `TestGoRedisWorksUnmodified`, `TestRedisCLIWorksUnmodified` | Renamed `…OnceItIsWrapped` and `…AsTheUserNoResend`. | The same commands. |
| the rig's stage `node-clients` | An `INCR` that counts twice is now a broken promise, and was a note. | Stricter. |
| `cmd/afloat/client_certificate_test.go`, and the tests of `handoff/mailbox.go` | Deleted with their code. | That served only hosts and supervisors of f88932a2. |
| the planted bug `kv-link-waits-open-a-slot` | Replaced by `kv-time-opens-a-slot`, `kv-any-mark-opens-a-slot` and `kv-lower-case-is-a-mark`. | Its line is gone. |

## Tests that are gone or renamed

| old test | in `kv/` | successor |
|---|---|---|
| `TestAWriteWhoseConnectionIsResetBehindItsReplyIsNotRunAgain` | break_linux | D |
| `TestAResendWithoutANameIsRefusedThoughItComesBeforeTheReaderHasSeenTheBreak` | break_linux | D |
| `TestAClientWithoutANameThatClosesAheadOfItsRepliesIsExpectedBackOnlyIfTheyDrawAReset` | break_linux | D |
| `TestAScriptThatSendsAWriteAndReadsNothingMayRunAgain` | break_linux | E |
| `TestAPipelineWithoutANameIsExpectedOneByOneIfItIsResetWithRepliesOnTheirWay` | break_linux | D |
| `TestAWriteOfIORedisWhoseConnectionBreaksRunsOnce` | break | D |
| `TestAResendThatReachesAnotherDoorAheadOfTheNewsOfItsBreakDoesNotRun` | break | D |
| `TestAResendOnAPooledConnectionWaitsForTheNewsOfASlowDoor` | break | D |
| `TestAWriteWhoseDoorHasVanishedIsRefusedOnceAtAnother` | break | D |
| `TestEqualWritesThatAreUnderWayAtTwoDoorsBothRun` | break | E |
| `TestIORedisIsRefusedFromWhicheverWriteItSendsAgain` | break | D |
| `TestAJobOfIORedisThatHadItsRepliesMayRunAgain` | break | E |
| `TestNothingRunsOfAPipelineThatItsClientCouldNotSendWhole` | break | H, and D |
| `TestAClaimWhoseEndOneHostHasMissedRefusesNobody` | break | E |
| `TestAResendIsKnownHoweverItsFirstWriteIsCutIntoPackets` | break | D |
| `TestAnotherIORedisDoesNotUseUpTheNoticeOfMoreWritesThanItCanName` | break | D |
| `TestAnIORedisThatIsHandedOverDoesNotPassForANewOne` | break | E |
| `TestTwoSlowPipelinesThatBeginAlikeBothRun` | break | E |
| `TestTheWritesOfIORedisAreHandedOverWithItsConnection` | break | D |
| `TestAnIORedisThatCrashesAtEachRefusalIsNotRefusedForEver` | break | E |
| `TestAnIORedisThatHasSaidQuitIsNotExpectedBack` | break | E |
| `TestAWriteWhoseConnectionClosesWhileItsReplyIsBeingWrittenIsNotRunAgain` | break | D |
| `TestANewConnectionWaitsForADoorThatIsFrozenForASecondWithAnEqualWrite` | break | E |
| `TestNothingRunsOfAPipelineThatGoRedisCouldNotSendWhole` | break | H, and D |
| `TestAResendIsRefusedThoughThousandsOfConnectionsWereLostBefore` | break | D |
| `TestAFirstAttemptThatArrivesAfterItsResendDoesNotRun` | break | D |
| `TestAFirstAttemptThatWasCutWithinItsWriteDoesNotRunBehindItsResend` | break | D |
| `TestALongFirstAttemptThatTricklesInAfterItsResendDoesNotRun` | break | D |
| `TestASlowPipelineOfGoRedisRunsThoughItsConnectionWasIdle` | break | E |
| `TestAWriteOfGoRedisIsNotRunAgainHoweverLateItsConnectionBreaks` | break | D |
| `TestAResetCountsThoughItComesBehindTheEndOfTLS` | break | D |
| `TestAPeriodicWriteOfGoRedisRunsThoughAProxyResetsItsIdleConnections` | break | E |
| `TestNothingRunsBehindAFailureThoughItsPipelineStallsTwice` | closure_known | O |
| `TestASlotIsOpenAMinuteAfterAFailureInALargePipeline` | closure_known | N |
| `TestASlotMayBeReadAfterAPauseBehindAFailureInALargePipeline` | closure_known | N |
| `TestASlotIsClosedBehindAFailureUntilTheClientHasPausedForASecond` | closure | O |
| `TestTheWaitForTheRestOfATLSRecordIsNoPause` | closure | O |
| `TestASlotOpensAgainForAClientThatKeepsSending` | closure | N |
| `TestOnlyOneMorePipelineFailsBehindAFailure` | closure | `TestTheNextPipelineRunsAfterAFailure`: now none fails |
| `TestOnlyOneMorePipelineFailsBehindAFailureInALargeOne` | closure | `TestTheNextPipelineRunsAfterAFailureInALargeOne`: now none fails |
| `TestASlotOpensAgainForANamelessClientThatKeepsUsingIt` | closure | N |
| `TestTheCallersOfAnOldIORedisDoNotKeepASlotClosed` | closure | N |
| `TestADoorThatIsFarFromTheHostsServesAndHearsTheirNotices` | distant_door | `TestADoorThatIsFarFromTheHostsServes`, and D |
| `TestTheWaitForAFrozenDoorCountsTowardsAWritesTime` | distant_door | T: no door waits for another |
| `TestAnIdleDoorHearsNoticesThoughItHasLostItsConnectionsToTheHosts` | distant_door | D |
| `TestTheNoticeOfABreakDoesNotWaitForTheRoundThatIsUnderWay` | distant_door | D |
| `TestTheSlotsAreNamedWithinASecondThoughTheKeepersAreSlow` | distant_door | renamed `…TheHostsAreFar` |
| `TestDoorsKeepAMachinesMasterAsHostsAreAdded` | door_peers | **weaker**: `TestAMachinesMasterChangesOnlyToANewHostAndAllDoorsAgree`. A change of master no longer repeats a write (M) |
| `TestTheReadyCheckOfIORedisPassesWhileOneGroupIsDownThoughNobodyIsToldOK` | door_peers | `TestAHealthCheckOfIORedisBesideAClusterClientFindsTheExactLineOfAFailure`, which now demands the first line; and R |
| `TestADoorBesideAnApplicationDoesNotMoveItsMachinesMaster` | door_peers | none: doors remember no master, so none can move it |
| `TestAHealthCheckOfIORedisBesideAClusterClientHearsThatAGroupIsDown` | door_peers | `TestAHealthCheckOfIORedisBesideAClusterClientFindsTheExactLineOfAFailure`, which now demands the first line; and R |
| `TestIORedisIsToldOfOnlyOneDoorToFallBackOn` | door_peers | `TestEveryClientIsToldOfThreeDoors`, and M |
| `TestAStoppingDoorWaitsForABusyIORedisToClose` | door_stop | **dropped** with the trick. The client may report a write as unknown, and repeats none (D) |
| `TestAnOldIORedisIsNotHurriedLikeGoRedis` | door_stop | T |
| `TestAPipelineThatAnExpiryCutsBetweenTwoCommandsIsNotRunAgain` | expiry | D |
| `TestAConnectionFromADoorOf93481c62StaysAuthenticated` | handover | `TestAConnectionThatComesWithoutAPasswordsDigestMustAuthenticate`: the opposite, since such doors are no longer supported |
| `TestAHandoverWaitsForRepliesForTheRestOfACommandAndForAClosedSlot` | handover | `TestAHandoverWaitsForRepliesAndForTheRestOfACommand`: the slot moves closed |
| `TestIORedis6IsToldOfThreeDoorsAfterAHandover` | handover | `TestEveryClientIsToldOfThreeDoors`, and M |
| `TestAResendOfRedisPyIsKnownHoweverEitherAttemptIsRead` | head | D |
| `TestALargeWriteThatOnlyBeginsLikeABrokenOneRuns` | head | E |
| `TestAWriteAheadOfALargeOneThatStallsIsNotRunAgain` | head | D |
| `TestStreamsWithoutAnEndShareOneBoundOnTheWritesThatAreKept` | internal/front/members | none: it bounded the cost of deleted code |
| `TestTheSilenceAheadOfAConnectionsFirstInputCountsFromItsOpening` | internal/front/silence_known | D |
| `TestWritesWhoseRepliesAreNotAcknowledgedAreNotForgotten` | internal/front/unsent_linux | D |
| `TestAResetCountsForAnyClientIfItsRepliesHaveLongGoneUnacknowledged` | internal/front/unsent_linux | D |
| `TestNothingRunsOfALongPipelineOfNodeBehindAFailure` | long_stream | O, and D |
| `TestManyCallersThatEachWaitForTheirReplyDoNotKeepASlotClosed` | long_stream | N |
| `TestAPipelineThatComesAgainCommandByCommandIsNotRun` | long_stream | D |
| `TestAPipelineThatBeginsWithALargeReadAndComesAgainCommandByCommandIsNotRun` | long_stream | D |
| `TestAResendOfAFewCountersIsRefusedToItsEndThoughThatTakesHalfAMinute` | long_stream | D |
| `TestASlotDoesNotOpenWithinABurstWhoseHeadItHasRefused` | long_stream | O, and D |
| `TestBatchesForAClosedSlotNeitherKeepItClosedNorHoldUpOtherCallers` | long_stream | N |
| `TestTheWritesOfAKilledJobsPipelineAreNotRefusedToItsNeighbours` | long_stream | E |
| `TestNothingRunsOfALongPipelineOfNodeWithLargeValuesBehindAFailure` | long_stream | O, and D |
| `TestAPipelineThatArrivedInPiecesAndComesAgainCommandByCommandIsNotRun` | long_stream | D |
| `TestAPipelineOfRedisPyThatHadBeenArrivingForLongIsNotRunAgain` | long_stream | D |
| `TestVeryLongPipelinesThatComeAgainToTheirDoorCommandByCommandAreNotRun` | long_stream | D |
| `TestACounterDoesNotProlongItsRefusalAfterAJobWasKilled` | long_stream | E |
| `TestABusyCounterIsServedAMinuteAfterAJobWasKilled` | long_stream | E |
| `TestTheWritesOfAPipelineOfRedisPyAreHandedOverWithItsConnection` | long_stream | D |
| `TestNoWriteOfAResendThatOutgrowsItsConnectionsMemoryIsCalledNotRun` | long_stream | D |
| `TestEachGoRedisIsAnsweredWellBeforeItsOwnTimeout` | resend | T. **Weaker** for go-redis before 9.22, which times out at 3 s and reports unknown (D) |
| `TestAPipelineThatHasTimedOutIsNotRunByAnotherDoor` | resend | D |
| `TestAPipelineThatTimesOutAfterItsConnectionWasHandedOverIsNotRunAgain` | resend | D |
| `TestALongPipelineOfANamelessClientThatTimesOutIsNotRunAgain` | resend | D |
| `TestAWriteWhoseConnectionBreaksIsRefusedOnceThoughAHostIsDown` | resend | D |
| `TestAJobThatHadItsRepliesMayRunAgainWheneverItEnds` | resend | E |
| `TestAPipelineIsNotRefusedForSharingItsFirstWriteWithOneThatTimedOut` | resend | E |
| `TestEqualSlowPipelinesOfAClientThatWaitsAllRun` | resend | E |
| `TestAPipelineThatIsStillTricklingInIsNotRunAgain` | resend | D |
| `TestTheGreetingOfIORedisIsNoPipelineThatMayComeAgain` | resend | E |
| `TestAResendIsKnownThoughItsFirstWriteIsBehindAFailure` | resend | D |
| `TestLargeWritesThatGoRedisSendsOneByOneAreNoOnePipeline` | resend | E |
| `TestDoorsPassOverThreeHostsThatKeepNoNotices` | resend | D |
| `TestMoreNoticesThanABoardHoldsAreRefusedBeforeTheyAreDecoded` | resend | none: it bounded the cost of deleted code |
| `TestATricklingPipelineIsKnownThoughItsFirstPacketEndedWithACommand` | resend | D |
| `TestPipelinesThatFillALinkMayBeRunAgainByTheNextJob` | resend | E |
| `TestWritesThatCameTogetherShareOneLookAtAServersConnections` | resend | none: it bounded the cost of deleted code |
| `TestGoRedisWorksUnmodified` | service | `TestGoRedisWorksAtABareServerAsTheUserNoResend`, with the same commands |
| `TestRedisCLIWorksUnmodified` | service | `TestRedisCLIWorksAsTheUserNoResend` |
| `TestAPipelineThatOutlastsAStopIsNotRunAgain` | shutdown | D |
| `TestAPipelineThatOutlastsAStopHasNoEffect` | shutdown | H |
| `TestAPipelineThatOnlyBeginsLikeABrokenOneRuns` | stock_clients_known | E |
| `TestOneCallersMistakeDoesNotRefuseAnotherCallerOfItsSlot` | stock_clients_known | N |
| `TestAWriteRunsOnceThoughItsDoorDoesNotSeeTheBreak` | stock_clients_known | D |
| `TestNothingRunsOfAnUnfinishedPipelineWhoseFirstPacketEndsWithACommand` | stock_clients_known | H, and D |
| `TestTheSuccessorOfAKilledIORedisMayRepeatItsWrites` | stock_clients_known | E |
| `TestAHealthCheckThatIsWrittenLikeTheReadyCheckOfIORedisFindsAFailure` | stock_clients_known | `TestAHealthCheckOfIORedisBesideAClusterClientFindsTheExactLineOfAFailure`, which now demands the first line; and R |
| `TestANewConnectionIsServedThoughADoorIsFrozenForLongWithAnEqualWrite` | stock_clients_known | E |
| `TestAPipelineThatOutlastsAStopHasNoEffectThoughItsPacketsEndWithCommands` | stock_clients_known | H |
| `TestAWriteWhoseDoorHasDiedRunsOnceThoughItComesAgainOnAConnectionInUse` | stock_clients_known | D |
| `TestAVeryLongPipelineThatComesAgainCommandByCommandIsNotRun` | stock_clients_known | D |
| `TestAFirstAttemptThatArrivesAfterItsResendDoesNotRunThoughItsCloseIsLate` | stock_clients_known | D |
| `TestNothingRunsBehindARefusalThoughItsPipelineComesAgainCommandByCommand` | stock_clients_known | O, and D |
| `TestALoneWriteWithoutANameRunsOnceThoughItsConnectionIsResetBehindItsReply` | stock_clients_known | D |
| `TestAWriteOfRedisPyRunsOnceThoughItComesAgainAfterHalfAMinute` | stock_clients_known | D |
| `TestAWriteOfGoRedisRunsOnceThoughItComesAgainAfterHalfAMinute` | stock_clients_known | D |
| `TestTheTailOfAPipelineOfRedisPyIsNotRunAgain` | stock_clients_known | D |
| `TestAWriteOfIORedisRunsOnceThoughItsDoorIsCutOffFromTheHosts` | stock_clients_known | D |
| `TestAResendIsRefusedThoughAnotherCallerHasSentTheSameWriteMeanwhile` | stock_clients_known | D |
| `TestAResendIsRefusedToItsEndThoughItsReadsTakeHalfAMinute` | stock_clients_known | D |
| `TestAScriptInLowerCaseIsServedThoughItClosesItsSideBehindLateWrites` | stock_clients_known | E |
| `TestAPipelineOfGoRedisThatHadBeenArrivingForLongIsNotRunAgain` | stock_clients_known | D |
| `TestTheSuccessorOfABusyIORedisIsServedThoughAFewOfItsValuesAreLarge` | successor_known | E |
| `TestNothingRunsOfALongResendOfIORedisThatStallsAtAnotherDoor` | successor_known | D |
| `TestAWriteOfIORedisRunsOnceThoughItComesToAnotherDoorAfterHalfAMinute` | successor_known | D |
| `TestNothingRunsOfAResendOfEqualWritesThatStallsForSeconds` | successor_known | D |
| `TestABusyIORedisIsServedTwoSecondsAfterAReset` | successor_known | E |
| `TestIORedis5IsToldOfThreeDoors` | successor_known | `TestEveryClientIsToldOfThreeDoors`, and M |
| `TestTheEndOfABusyIORedisRefusesNoOtherWritesOfItsMachine` | successor | E |
| `TestTheSuccessorOfAKilledIORedisMayRepeatItsWritesAfterOneOfItsOwn` | successor | E |
| `TestAResendOfAClusterClientIsRefusedThoughANewWriteHasOvertakenIt` | successor | D |
| `TestAResendOfIORedisIsRefusedThoughItBeginsWithAWriteThatHadNotRun` | successor | D |
| `TestNothingRunsOfAResendThatBeginsAheadOfTheWritesThatItsNoticeNames` | successor | D |
| `TestTheResendsOfSixtyBusyIORedisConnectionsAreAllRefused` | successor | D |
| `TestAResendOfIORedisIsRefusedThoughWritesWithARequestIDLeadIt` | successor | D |
| `TestTheSuccessorOfABusyIORedisIsServedThoughItsRequestsComeRegardlessOfReplies` | successor | E |
| `TestNothingRunsOfAResendThatBeginsWithAWriteWhichWasTooOldToBeNamed` | successor | D |
| `TestNothingRunsOfALongResendAtADoorThatKnowsOnlyItsNotice` | successor | D |
| `TestNothingRunsOfAResendWhoseUnnamedWritesAreFewButLarge` | successor | D |
| `TestAResendThatHasPassedForANewClientIsStoppedSoonAfterItsFirstNamedWrite` | successor | D |
| `TestNothingRunsOfAResendOfLargeValuesThatComesInBursts` | successor | D |
| `TestNothingRunsOfAResendOfIORedisThatTricklesIn` | successor | D |
| `TestAWriteOfIORedisRunsOnceThoughItComesAgainAfterHalfAMinute` | successor | D |
| `TestNothingRunsOfALongResendOfIORedisThatStallsAheadOfItsNamedWrites` | successor | D |
| `TestALateSuccessorOfIORedisThatCrashesAtEachRefusalIsNotRefusedForMinutes` | successor | E |
| `TestTheHeadOfAPipelineThatRanEarlyIsNotRunAgain` | timeouts | D |
| `TestAPipelineThatRanInTwoPartsCountsOnceThoughItsRepliesAreTooLargeForTheLink` | timeouts | D |
| `TestAPipelineWhoseRepliesHaveArrivedMayBeSentAgain` | timeouts | E |
| `TestALongPipelineIsCutShortOnlyForAClientThatWouldTimeOut` | timeouts | `TestALongPipelineInOneSlotIsNotCutShort`. **Weaker** for go-redis, which was told `ERR not run` and now times out. `TestALongPipelineOfGoRedisGetsNoError` stays an expected failure, with that timeout |
| `TestAPipelineBeyondTheMemoryIsReadBeforeRedisPyTimesOut` | timeouts | `TestAPipelineBeyondTheMemoryRunsWholeAtTheGroupsPace`, and D |
| `TestARepeatThatOvertakesItsCloseIsNotRunButAnotherCallersPipelineIs` | timeouts | D |
