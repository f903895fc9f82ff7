# Second reading of the changed checks of the service and its commands, 396c5f15 to 42129a83

It covers `kv/*_test.go`, `test/interop` (unchanged), `test/e2e` and `internal/cli`. The reader wrote none of the changes, and read these tests without running them. **No check that 396c5f15 had is weaker or gone.**

| check | change | as strict? |
|---|---|---|
| `TestALargeWriteIsSeldomSentToAHostThatStaysBusy`, `TestADoorWithAPasswordShowsItsMetricsToNoStranger`, `repair_memory_test.go` | They were expected failures, and must now pass. The bodies are the same. | Stricter. |
| `TestAHostThatCrashesEndsThoughItsLogIsNotRead` | Likewise, but it is now built only on Linux. A harder case is a new expected failure. | Stricter on Linux. |
| `TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks` | The last backup must exit with 1 and name the lost group, where it had to succeed. The earlier file must still be kept. | Yes. |
| `TestADoorBesideAnApplication` | It fetches the metrics under TLS with the password, and demands 401 for a wrong one. | Yes. The old step demanded the bug. |
| `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted`, `TestStatusNarrowsTheWayBackOnceTheOldProgramIsReplacedOrASupervisorHasDied`, `TestAHealthCheckOfIORedisBesideAClusterClientHearsThatAGroupIsDown`, and the helper `sendArrays` | Steps moved into helpers. | The same. |

These were added after 396c5f15, and then changed:

| check | change | as strict? |
|---|---|---|
| `TestNothingRunsOfALongPipelineOfNodeBehindAFailure` (303f805d) | 25,000 commands a second, where it sent 8,000. | **No,** as its author has recorded. The rule that passed the slower stream refused healthy servers for 10 s. The former rate has no expected failure of its own; `TestNothingRunsOfAResendOfIORedisThatTricklesIn` is the nearest, and leaves out node-redis. |
| `TestAResendOfRedisPyIsKnownHoweverEitherAttemptIsRead` (d02ff330) | Its last step sends `INCR a` ahead of another large value, where it sent it alone. | **No.** It still shows that the small head is used up and nothing counted twice, but no longer that the same write runs if it comes alone. That is the price of service-119. The record gives the change, but does not say that it asks less. |
| `TestManyCallersThatEachWaitForTheirReplyDoNotKeepASlotClosed`, `TestAPipelineThatComesAgainCommandByCommandIsNotRun` | Each keeps its case, and has one more. | Stricter. |
