# Checks that changed when 259e59f9 was taken up: overload, lost tests and CI

## Now expected failures, unchanged

They need the admission of 259e59f9, and that of 4e5f285d stayed. Each has a row in [the known failures](../../docs/reference/known-issues.md#overload).

| test | how it fails |
|---|---|
| `TestSmallPaymentsTakeUnderATimeoutBesideAFloodThatIsRefusedAtOnce` | In all six cases a write of 100 bytes is refused as overload. |
| `TestPaymentsPassAFloodOfLargeWritesInTheirGroup` | A payment takes 1.04 s, where 1 s is allowed. |
| `TestAFloodOfCostlyReadsIsRefusedAtOnceAndDelaysNoWrite` | Its two cases of slow queries end in a timeout, and not in a refusal. Its two cases of large results pass, and CI runs them with the same body, as `TestAFloodOfLargeReadsIsRefusedAtOnceAndDelaysNoWrite`. |

## Tests that the merge had lost

The names of the tests of both commits were compared with the merge's. Eleven of 259e59f9's were missing, and three of 4e5f285d's.

| test of 259e59f9 | now | why it is as strict |
|---|---|---|
| `TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt` | Back unchanged. | It failed until the transport had got that rule again. |
| `TestALineIsWrittenBeforeWriteReturnsIfTheReaderKeepsUp`, `TestAStalledReaderHoldsNothingUpAndIsToldWhatItMissed` | Back in `cmd/afloat`, on `impatientLog`. | The lines, counts and comparisons are the same. The constants and the notice's words are those of the log that stayed. |
| `TestTheLookupOfANameDoesNotUseUpADialsTime` | Back, on a whole transport. | The timeout is 1 s and the name server takes 1.2 s, as before. A message must arrive, where a socket had to connect. |
| `TestWhatIsLeftFollowsTheLiveHeap` | Back in `fleet`, on `Agent.memory`. | The sizes and the slack are the same. The heap that the package's other tests leave is taken off, since it had a process to itself. The gauge that stayed reports the most that may be used, and not what is left, so that is compared with its rule: the larger of `GOMEMLIMIT` and half the memory. |
| `TestAMirrorOnADiskWithSlowSyncsDoesWithoutAWitnessAndStaysAttached`, `TestAMirrorThatIsSlowOrHangsIsDetachedWhileWritesGoOnAndIsAttachedAgain`, `TestASharedSnapshotIsReadByVerifyButByNoSwitch` | Replaced before 4e5f285d. | [That record](changed-checks-bugs-storage.md). |
| `TestAVoterWhoseDiskKeepsHangingDoesNotTakeOverForAStrandedHost` | Replaced before 4e5f285d. | [That record](changed-checks-bugs-leaders.md). |
| `TestTwoSilentHostsOfFiveCostOneElection` | Replaced before 4e5f285d. | It was an expected failure whose seed had become another run. `TestFourVotersThatMissTheirLeaderTogetherNeedOneElection` [scripts its case](../bugs/pauses/pauses-15-two-elections.md). |

| test of 4e5f285d | now | why it is as strict |
|---|---|---|
| `TestDissolvedGroupsLeaveNothingInMemory` | Replaced by `TestADissolvedGroupKeepsOnlyAPackedTombstoneInMemory`. | It was an expected failure, and its bug is mended. [A second reader agreed](changed-checks-failures.md). |
| `TestAReplyThatNamesAnUnknownCopyIsAnError` | Gone with the reply 304 that it tested. | `TestAHostCannotPassOffItsCopyAsThatOfOthers` [tests what took its place](changed-checks-wide-fleets.md). |
| `TestAskingWhoLeadsCostsNoMoreInALargerFleetAndNeedsNoDirectory` | Back, with `Client.Leaders`. | It is the same test. |

## Against failures by chance

| check | change | why it is as strict |
|---|---|---|
| `TestAPowerLossWhileSpaceIsGivenBackLosesNoEntry` | It runs on the fake clock, and calls `testenv.Settle` where it polled. | The files must still be gone within a minute. |
| `TestASlowGroupDoesNotPinTheSpaceOfBusyOnes` | It runs on the fake clock, and waits for the work that is under way before each look. | The load and both limits are the same. No time passes, so it earns no sweep by the time that it takes, as it did before. With `afloat_lag` it had failed one run in seven, and now passed 20 of 20. |
| `TestAForcedRecoveryFromAnyStepOfAMoveToAnyEarlierLeavesTheSlotOneGroup` | It takes its first and last step in the mover's turn. | That ends a data race on its hook. The steps and assertions are the same. |
| `TestAQuotaThatIsUsedUpCostsTheMirrorAndNotTheWrites` | It sets the quota once the disk's use has stood still for half a second. | The rest is the same. With `afloat_lag` it had failed 7 runs of 10, since Pebble freed a megabyte after the quota was set, so that the mirror was never in danger. |
| `TestBudgetsOnOneDiskShareIt` | Its `sleeper` is now `testenv.Sleeper`. | The code only moved. |
| The parts of `make test-ci` | Fewer tests run at once, and parts were split. | The same tests run, on the same clocks, with and without the race detector as before. |
| The time limits of a test of `test/e2e`, `fleet`, `kit` and the examples | They come from `testenv.WithLimit`, which notes a test that uses over half. | The limits are the same. |
| The tests of `test/e2e/stored_test.go` | Each runs in a network namespace of its own. They had shared the machine's ports 3370 to 3575, for which each waited within its time limit. | Nothing else changed. Free ports were tried first: the tests passed alone, but a host sends clients to the recorded addresses until the new ones are announced, and beside a second run those led into that run's fleet. |

## After others' changes

| check | change | why it is as strict |
|---|---|---|
| `TestJointConsensusAndCompressionBeginWithTheCommit` | Before the commit it demands one more membership, "learner and voter". | A single voter now becomes a learner before it is removed. The whole sequence is still compared, and has no joint membership. |
| `TestAStalledDiskBesideAReturningFollowerCostsOneElection`, `TestAnImpairedLeaderIsReplacedUnderOverloadToo` | They were expected failures, and are ordinary tests. | They are unchanged. Both run in simulated time, fail at 4e5f285d, and passed 20 runs of 20 here. |
| `TestAnImpairedLeaderIsReplacedUnderMostOverloads` | Deleted. | It was the second of those, less one case. |

`TestALeaderDropsUnreadableEntriesOnlyIfEveryOtherFounderProvesThatItHasNone` first came back with one case reversed. `ResignUnreadable` has since returned, and with it that case's first expectation.
**Second reader:** I confirm that, and that the ported test of the heap is as strict for the gauge that stayed.
