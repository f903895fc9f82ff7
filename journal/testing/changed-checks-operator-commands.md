# Checks that changed with the operator's commands

| check | change | reason | replacement |
|---|---|---|---|
| `TestGoingBackToAnEarlierBuildGetsPastTheReplicasThatHaveStopped`, `TestALeaderOfAnEarlierBuildIsAcknowledgedOnlyByProvenVotersThatKeepUp`, `TestGoingBackToAnEarlierBuildDoesNotCountOnVotersThatItsLeaderNoLongerHears` | removed | They tested `earlier_leader.go`, which served only leaders that run ea7e7c7. | Such a host is refused. `back_from_a_faulty_release_test.go` tests the same rollback with today's reports. |
| `TestARecoveryIsRefusedWhileAHostOfTheDirectoryWouldNotRecordIt` | replaced | The refusal now holds for any host, and has other words. | `TestAHostFromBeforeTheOldestSupportedBuildIsRefusedByName`, with the same fixture and assertions, and more |
| `TestTheBaselineReleaseRollsToTodays` | builds f88932a2, not 91f3774d, and both releases | 91f3774d is no longer supported. | itself |
| `TestAnEarlierSupervisorStartsTheReleaseThatAHostAskedForBeforeItCrashed` (driver-10) | an ordinary test | The earlier supervisor is now that of f88932a2. | itself |
| Every test and script that founds a fleet | takes both steps | `init` needs a token. | the same assertions |
| `TestAClusterWhoseDataIsMeantToBeGoneCanBeFoundedAgain` | expects "no token was given", not "delete that file" | `FILE.founded` is gone. | itself |
| `TestARepairThatIsRunAgainAsksNoRoomForWhatItHasCopied` | its made-up claim records the learner | A learner without that record is the application's. | the same assertions |
| `TestAHostThatWasDownWhenTheRolloutOpenedGoesBackToItsOwnStart` | the host returns while the run waits for it, not in the first wave | No wave begins while a host is down. It is still unseen when the ends are made. | the same assertions |
| `TestARolloutNeverTakesASecondReplica` | unchanged, but now refused before the first wave | A blocked plan does not run. | `TestARolloutThatHasBegunTakesNoSecondReplicaEither` has the check before each restart. |
| The test of words in a restart command, in `access_test.go` | passes a `Goal` | `runCommand` takes one. | the same assertions |
| The planted bug `driver-spreads-a-faulty-release` | names another test | It survived `TestAReleaseThatHasStoppedReplicasIsRolledNoFurther`, which stays, and is now refused before the first wave. | `TestAReleaseThatStopsReplicasDuringItsRolloutIsRolledNoFurther` |
