# Checks that the door changed, in package kv

The door replaced the code that steered each stock client round redirects and stops. Its tests could not stay as they were, since most of
them read that code's own fields. This lists every test of `kv/` that was removed, replaced or weakened, for a second reader. The old ones are at f88932a2.
The end-to-end tests have their own list.

## Expected failures that are now ordinary tests

None could stay unchanged, since each connected its client straight to a host. Each now connects it to a door, and keeps the fault and the assertion.

| was | is |
|---|---|
| `TestIoredisKeepsAKeysOrderThoughItGoesOnSendingWhileItIsRedirected`, and the same for node-redis | `...WhileItsHostStops`. The host is slow (7 ms a write) in place of distant. It also counts the replies now. |
| `TestRedisPyRunsNothingBehindACommandThatFailsThoughAHostWithoutAReplicaRedirectsThem` | `...ThoughItsHostHasNoReplica` |
| `TestAPipelineWhoseRepliesOutlastAStopIsAnsweredThoughTheKernelHasNoRoom` | Same name. It now demands every value. **A door that itself stops still loses such replies**, as Redis does, and docs/kv.md says so. |
| `TestAStreamOfArraysIsAnsweredThoughItPausesOnlyWithinCommands` | Same name, with 1 s in place of 6. |
| `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart`, `...ThoughItsPoolHoldsFourClosedConnections` | The first, with a pool of four. The second closed the client's connections, which no restart of a host does now. |
| `TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey` | Same name and body. It replaces `...IfItIsToldWhereTheKeyIs` too. |
| `TestAHostThatKnowsNoGroupsDoesNotKeepRedisPyForEver` | `TestADoorServesThoughItsOwnHostHasNoReplicaOrKnowsNoGroups` |
| `TestAClientIsNotServedByAnOlderBuildsClusterAtTheSameAddresses` | Deleted, with the five cases of older builds in `TestAClientKnowsItsOwnHostsFromOthers`. A host without `CLUSTER ID` is now refused like any that answers with an error. |

## Promises that were given up on purpose

| promise | its tests, all deleted |
|---|---|
| Nothing runs of a pipeline whose connection breaks. | All of `whole_test.go` and `packet_linux_test.go`; `TestNothingRunsOfAPipelineThatGoRedisCouldNotSendWhole`, `TestNothingRunsOfAnUnfinishedPipeline...`. `TestTheHeadOfAPipelineThatRanEarlyIsNotRunAgain` holds what is left. The planted bug `kv-unfinished-pipeline-runs` went with them. |
| At the end of a stop, values give way to short errors. | All of `last_replies_test.go`; `TestShutdownGivesTheReplyThatItWithheld...`. `TestShutdownAnswersAllThatRanThoughItsTimeRunsOut` stays. |
| A stop waits for Node's busy thread, go-redis's TLS pool and slow greetings. | `TestShutdownWaitsFor...` (two), `TestAStopWaitsForAClientThatIsSlowToGetIn`, `TestShutdownLetsANewConnectionSendItsFirstCommand` |
| Other hosts are warned of a pipeline that timed out. It now comes back to the same door. | `warning_linux_test.go`, but for `TestAPipelineWhoseRepliesHaveArrivedMayBeSentAgain` |
| A slot stays closed for 10 s to a client that sends it one short command at a time. It is 1 s now. | That case of `TestASlotStaysClosedToTheEndOfASlowPipeline...`; `TestACommandDoesNotOvertakeItsRetryThoughRedisPyWritesItsPipelineInPieces`, since a door invites no retry. |
| node-redis's commands are refused after 3 s. | `TestACommandIsNotStartedWhenNodeRedisIsAboutToGiveUpOnIt`. `TestALongPipelineIsCutShortOnly...` demands that they run. |

## Tests of redirects, which a door never makes

Deleted: `closed_pool_test.go`, `dead_member_test.go`, `ioredis_test.go`, `split_redirect_test.go` and `standby_test.go`; every test in `order_test.go`, `behind_refusal_test.go`, `slow_pipeline_test.go` and `server_test.go`
that expected a follower, or a host that stops, catches up or is overloaded, to say `MOVED`; and those of surveys and of what single libraries are shown.

In their place: `TestEveryReplyThroughADoorIsRightWhileHostsDieAndFreeze`, `TestADoorRetriesUnderOneRequestID...`, `TestAllDoorsNameOneMaster...`, and for the host's own server `TestAFollowerServesItsOwnReplica...`,
`TestTheCommandsBehindARedirectFollowIt` and `TestNoPartOfAPipelineIsToldToTryAgain`.

## Rewritten as tests of what a client sees

| was | is |
|---|---|
| `TestTheRestOfAPipelineDoesNotOvertakeAFailureThatWasAlreadyTold`, `TestACommandThatArrivesBefore...` (two), `TestACommandThatArrivedWith...`, `TestASlotStaysClosedHoweverLong...`, `TestTheTailOfAPipelineOnASlowLink...`, `TestNothingIsRedirectedBehind...` (two) | `closure_test.go`, where the failure is `DISKFULL` and the refusal `ERR` |
| `TestASlotOpensAgainFor...` (two) | `TestASlotOpensAgainForAClientThatKeepsSending`, within 6 s in place of 30 |
| `TestAfterFailuresInMoreSlots...`, `TestClosuresBeyondTheTable...`, `TestAFailureForGoodIsNotForgotten...` | `TestAfterFailuresInMoreSlotsThanAreTrackedEverySlotIsClosedUntilTheLastIsTold`. Its planted bug is now `full-closures-close-nothing-more`, since the old one only crashes the new code. |
| `TestGoRedisIsAnsweredBeforeItTimesOut...`, `TestAThousandPipelinedIncrements...` | `TestAClientIsAnsweredBeforeItTimesOut...` and `TestALongPipelineIsCutShortOnly...`, for three libraries |
| `TestTheHeadOfAPipelineThatRanEarly...`, `TestAPipelineThatRanInTwoParts...` | Same names. **Weaker in one way:** the guard knows a pipeline by its first write, so a different pipeline with that write is refused too, and reads ahead of the write run again. |
| `TestAReadThatWasPutOff...`, `TestNoReplyIsWithheld...` | `TestReadsThatWerePutOffDoNotStopTheReaderOrLoseTheirPlace`. A reply is now withheld for 2 s at most, so the reader and the writer cannot wait for each other. |
| `TestReadsWhoseRepliesExceedTheMemory...` | Reads different keys, since reads of one key now share a reply, and waits for an eighth of the budget, where replies now stop. The upper bound is the same. |
| `TestAHostThatKnowsNoGroups...` (two), `TestAClientThatWaitsForEachReplyMayDelete...`, `TestTheEndOfInputBehindALoneCommand...` | `...SaysClusterDownOnlyToATaggedCommand`, `TestAFullDiskRefusesAWriteForGood...`, `TestAClientThatHalfCloses...` |
| `TestAPipelineWaits...` (two), `TestGoRedisRunsEachCommandOfAPipelineOnce...` | A door retries an overloaded group until the deadline: `TestADoorRetriesUnderOneRequestID...`. A host's own server refuses at once. |
| `TestEverySlotHasAScoutKey` | `TestEveryGroupHasAScoutKey` |
| `TestARequestIsNotColoured...` | Tags its commands, since only tagged requests are pooled. |

## The harness

The stage's automatic groups now answer a repeated request id with its first result, as real groups do. A door retries on a loaded machine, and the stage ran that twice.
Tests are parallel, but for those that measure memory or freeze the process, and three with real hosts and a limit of real time. Two of those ran out of it under the race detector, at a load average of 150 to 230. No limit was changed.
