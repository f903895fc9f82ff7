# Which rules for pauses and overload are needed

Seventeen rules could once be switched off, all together, without failing a test. A rule that nothing needs still has to be read, so each was
deleted or given something that needs it. So was each rule that came with the transport's verdicts and the windows.

Each rule was switched off alone, and the tests were run. The older rules about elections also met 150 seeds of each of the simulator's 28 impairments; figures from
those are in election timeouts. Where nothing failed, we looked for a realistic case. Test names lack their prefix `Test`.

| rule | outcome | what needs it, or why nothing does |
|---|---|---|
| **The seventeen** | | |
| A leader that lagged is unfit for five timeouts. | deleted | While it lags, nobody hands over to it anyway. No pause changed. |
| A follower that is behind ignores complaints. | deleted | There are no complaints. |
| Installing a snapshot counts as progress. | deleted | The same. |
| A gap in the appends has forwarded writes sent again. | deleted | The transport reports losses. |
| A second resend shrinks the window. | deleted | Nothing is resent on a timer. |
| Time in the queue starts again while it is worked off. | deleted | The allowance for a backlog replaces it. |
| A follower without credit answers before its sync. | deleted | Its reply to the next heartbeat says the same. |
| A message that only repeats leaves the node idle. | deleted | `BenchmarkThousandGroups`, ten runs: at rest 22 to 39 ms with it, and 19 to 35 without. It could pay again if beats skipped resting replicas: the engine that did so took 10 to 14. |
| The last leader is refused for a quarter of a timeout. | kept | `ALeaderThatHasJustRestartedLetsTheOthersGoFirst`. Without it a crash loop pauses for 2.25, not 1.08. |
| An unfit voter campaigns later. | kept | `AFitVoterWinsWhateverItsRank`. Without it a restart of all takes 1.41 elections, not 1.07. |
| A split vote is retried early. | kept | `ASplitVoteIsTriedAgainWellWithinAnElectionTimeout`. Without it a deaf leader costs 1.94, not 1.07. |
| Appends are dropped beyond eight times the memory limit. | kept | `AFollowerWhoseDiskHangsHoldsABoundedAmountForManyGroups`. One round's messages may come on top. |
| A leader appends nothing while its disk is behind. | kept | `ALeaderWhoseDiskHangsHoldsABoundedAmountForIt` |
| A full group refuses writes before they are encoded. | kept | `BenchmarkRefusal`: 4 ns with it. Without, 450 ns for 100 bytes, and 60 µs for 64 KiB. |
| Requests to a stuck state machine end early once another replica leads. | kept | `AWriteThatAHungStateMachineHasEndsSoonOnceAnotherReplicaLeads` |
| A slow sync makes the host unfit. | kept | `AHostWhoseDiskHangsGivesAllItsLeadershipsAway`. Without it a stalled disk costs up to 1.27, not 0.86. |
| Requests for chunks wait in a queue. | kept | `RequestsForChunksBeyondTheLimitWaitTheirTurnOneForEachPeer` |
| **New, in raft** | | |
| Followers distrust a leader whose path is failing. | kept | `FollowersReplaceALeaderThatSpeaksAndCommitsNothing` |
| They refuse a candidate whose path fails too, but not for long. | kept | `AVoterThatDistrustsItsLeaderRefusesACandidateWhosePathIsFailingToo`, `APathThatHasHealedBarsNoCandidate` |
| A leader is given longer while all are slow (`allSlowUntil`), or all disks are. | kept | `LeadershipSeldomMovesAmongStateMachinesThatAreAllSlowAndUneven`, `LeadershipDoesNotGoRoundAmongDisksThatAreAllSlowAndUneven` |
| That does not begin with the term. | kept | `ALeaderThatStillReplaysAfterABlackoutIsReplacedSoonAfterTheOthersHaveFinished`. We had deleted it, and one seed in 10,000 then paused for 2.11. |
| It also goes by what is synced (`hadLast`). | kept | **Only a measurement**, from before the rule on all disks: with syncs of 1.5 timeouts and more, 9 handovers in 180 timeouts, and 23 without. |
| A pre-candidate stands back for a rival, once, unless that is down. | kept | `VotersThatSuspectTheLeaderAtDifferentTimesDoNotSplitTheVote`, `ACandidateThatHearsNobodyDoesNotSpoilAVouching`, `APreCandidateDoesNotStandBackForARivalWhoseConnectionClosed` |
| A leader steps down if an election would commit. | kept, and [later deleted](../bugs/core/core-1-two-old-disks.md) | none any more |
| A stalled leader hands over what is not committed. | kept | `ALeaderWhoseDiskIsStalledHandsOverThoughNothingIsCommittedWithoutIt` |
| A hold allows for the round trip, and lasts while entries commit. | kept | `ALeadershipTransferWorksAtAnyRoundTripThatElectionsWorkAt`, `ADrainOverAnOverloadedNetworkEndsAndLeavesNoWriteInDoubt` |
| A candidate keeps quoting its records. | kept | `ACandidateKeepsQuotingItsRecordsWhileItWaitsForVotes` |
| **New, in replica** | | |
| A host whose disk hangs gives up all its leaderships (`hangs`). | kept | `AHostWhoseDiskHangsGivesAllItsLeadershipsAway` |
| A leader takes a repeated write only once (`taken`). | kept | `ALeaderDoesNotAppendARepeatedWriteWhileItStillHasTheFirst` |
| A suspicion repeats no write, and the last leader's refusal ends none. | kept | `AWrongSuspicionOfTheLeaderRepeatsNoWrite`, `ALateRefusalFromTheLastLeaderDoesNotEndAWriteThatTheNextHas` |
| Repeats and a follower's backlog insist. | kept | `AnOverloadedLeaderFinishesTheWritesThatAreRepeatedAfterALoss`, `AForwardedBacklogIsNotRefusedByTheNewLeader` |
| So does a write that has lost its place in a log. | deleted | Its age counts as a backlog. |
| A backlog has an allowance. | kept | `ALongBacklogIsNotRefusedWhileItIsBeingWorkedOff` |
| An overloaded group gets none. | deleted | It holds too little for that to matter. |
| An overloaded group refuses at the door, and sheds during a handover. | kept | `ADrainOverAnOverloadedNetworkEndsAndLeavesNoWriteInDoubt` |
| Nothing is shed while nothing moves, and a shared window then starts afresh. | kept | `AWriteThatWaitsBehindAStuckGroupsIsNeitherRefusedNorHeldForGood` |
| A lone writer waits twice as long. | kept | `ALoneWriterIsNotRefusedWhileAWindowOpens` |
| A round sends one beat's worth (`burst`), and asks for the next at once. | kept | `OverloadAtAnyBottleneckCausesNoElectionAndFinishesWhatItAdmits`, `WritesThatWaitOnlyForTheNextRoundAskForItAtOnce` |
| Writes have two sizes, and small ones aim at twice the time beside large ones. | kept | `LargeWritesInSomeGroupsDoNotStarveSmallOnesInOthers`, `AStreamOfSmallWritesDoesNotYieldToAFloodOfLargeOnes` |
| Groups take turns, and an idle one may overtake a little. | kept | `GroupsTakeTurnsAtASharedWindow`, `AStuckGroupDoesNotHoldTheWindowThatItsNeighboursNeed`, `LargeWritesInSomeGroupsDoNotStarveSmallOnesInOthers` |
| A group has its own windows, of bytes and of entries. | kept | `AGroupThatIsSlowerThanItsNeighboursFinishesWhatItAdmits`, `ABurstAfterALargeWriteIsRefusedOrFinished` |
| It is enough that a follower has applied an entry. | kept | `OneSlowStateMachineDoesNotSetItsGroupsPace` |
| A forwarded write aims at longer, and all aims shrink with the request timeout. | kept | `AFailoversBacklogInManyGroupsIsNotRefused`, `OverloadFinishesWhatItAdmitsWithALongElectionTimeout` |
| A restored snapshot settles the writes that it covers. | kept | `AWriteWhosePlaceASnapshotCoversEndsOnceThatIsRestored` |
| A pull of a snapshot that is gone is refused, and urgent ones take turns. | kept | `APullOfASnapshotThatIsGoneEndsAtOnce`, `AnUrgentRequestForAChunkGetsTheNextPlaceThatIsOpenToIt` |
| The inbox keeps room for small requests. | kept | `LargeWritesThatFillTheInboxGetNoSmallWriteOfAnotherGroupRefused` |
| **New, in the transport** | | |
| A silence counts at both ends, and the verdict is repeated. | kept | `ALastingSilenceInEitherDirectionIsFailingAtBothEndsAgainAndAgain`, `APathThatLosesLargePacketsIsFailingAtBothEnds` |
| Silences add up, short ones do not count, and all are slowly forgotten. | kept | `SilencesAddUpUnlessTheyAreShortOrRare` |
| A report makes the other end listen. One that has stopped only answers. | kept | `ASoundPathShowsNoSilenceWhileItsUseBeginsAndEnds`, `AnEndThatHasGoneDeafDoesNotHideThatByTalkingOn` |
| A sender misses only an end that it has heard, and one that begins to listen says so. | kept | `RareWritesAtALongRoundTripCauseNoElection`, `ALastingSilenceInEitherDirection...` |
| Suspicion goes by the rhythm's gap, and needs no rhythm where entries flow. | kept | `APeerIsNotSuspectedWhenItsLoadEnds`, `AHostWithTooManyPeersForARhythmStillSuspectsOneThatSendsItEntries` |
| The beat shrinks with a short timeout. | kept | `ABlockedDataLaneIsFoundWithinAnElectionTimeout` |
| A busy reader counts as hearing. | kept | `BackPressureIsNoFailureAndWhatItDropsIsReportedOnceThereIsRoom` |
| So does a part of a message, and writes go in pieces (`pieceBytes`). | kept | `ASlowPathIsNotFailingWhileOneLargeMessageCrossesIt`, `APathOnWhichBytesKeepArrivingIsNotFailing` |
| A drop, a failed dial or a closed connection is `Lost`, once there is room again. | kept | `BackPressureIsNoFailure...`, `AMessageThatWaitedForADialThatFailedIsReportedLost`, `AConnectionThatIsReplacedAtOnceIsReportedAsALoss`, `ALossIsReportedAtBothEndsOnceTheLaneIsOpenAgain`, `ALossOnTheControlLaneIsReportedToo` |
| A new boot in the handshake closes the old connections, and resets the detector. | kept | `APeerThatReturnsIsNotWrittenToOnAConnectionOfItsLastLife`, `WhatWasLearntOfAPeerIsForgottenWhenItRestarts` |
| Heartbeats avoid a crowded lane, and short answers take the control lane. | kept | `AHeartbeatDoesNotFollowLargeEntriesOnTheirLane`, `AFollowerWithASlowLinkHasItsFewWritesAnswered` |
| A keepalive dials. Closing all connections notes a loss. | deleted | The first was never reached, and the second was done twice. |

The benchmarks ran on a busy machine of 32 cores, by `go test -run '^$' -bench 'ThousandGroups|Refusal' . ./internal/replica`.
The windows and the detector still changed while this was done, and not every rule was switched off again after each change.
