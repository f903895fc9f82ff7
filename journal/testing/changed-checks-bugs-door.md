# Checks of the door that changed with its bug fixes

| test | change | why |
|---|---|---|
| `TestEachPipelineOfGoRedisHasItsOwnDeadlineWithAndWithoutTLS` | Its client gives the version 9.24.0 with its name, as the library does. | Its pipelines take 2.9 s, which suits only a go-redis with a timeout of 5 s. Without a version a door now assumes 3 s. |
| `TestADoorInsideAHostOpensNoConnectionToItsOwnGroups` | The door's own host must accept no connection, the others one each at most, and no host may get a read or a write over one. Before, no host could accept any. | A door now exchanges notices with two other hosts. |
| `TestTheStateOfAConnectionKeepsItsGoldenBytes` | The bytes have one more field, `Password`. `TestAConnectionFromADoorOf93481c62StaysAuthenticated` reads the former bytes. | service-49 |
| `TestADoorThatHasReachedNoHostIsNotNamedAsMaster` | It was an expected failure, and passed unchanged. It now runs on the fake clock, and reads the master from `CLUSTER NODES`. | It failed once in 60 runs on crowded cores, in its set-up: the real port that it frees and opens again was in use. |
| `TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself`, which is new with these fixes | Behind a small first command its gap is 20 ms, and was 500 ms. **That is weaker.** | The rule that passed it refused clients that wait for each reply (service-44). |

## With service-72 to -78

| test | change | why |
|---|---|---|
| `TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself` | Its gap is 500 ms again. | service-74 |
| `TestOnlyTheReadyCheckOfIORedisIsToldOK...` | Renamed. It demands `fail` and a space where it demanded `ok`, and compares the whole line. | service-75 |
| `TestAGroupRemembersAClientThoughSevenOthersNeverSayDone` | It was an expected failure. It now raises the level first, and gives each thousand writes their own 30 s. | The fix needs level 4. |
| kv's `raise`, and `TestAFleetThatTheBaselineCommittedIsRaisedToBatchesUnderLoad` | They end at level 4. | It is the highest. |
| the rig's `behind-doors*` and `calm` | Their exceptions are gone. | Stricter. |
| the rig's `stock-pipelines` | Any error breaks promise 114. | Stricter. It reports 114 as broken. |
| `TestNothingRunsOfAPipelineThatItsClientCouldNotSendWhole`, `TestAPipelineThatOutlastsAStopIsNotRunAgain`, `TestValuesThatHoldUpAStopGiveWay` | They stand for tests of f88932a2 that had been deleted. **They ask less:** in the first, pieces end within commands; the second demands that the resend is refused, and not that the head had no effect; in the third the client reads slowly, where it read nothing. | The case of a packet that ends with a command is back as an expected failure. |

## With service-110 and later

| test | change | why |
|---|---|---|
| `TestAResendOfRedisPyIsKnownHoweverEitherAttemptIsRead`, which is new | Its last step sends the small write ahead of another large value, and at first sent it alone. | Since service-119 each write of a lost pipeline may be refused once if it comes alone. |
| `TestADoorBesideAnApplication` | It fetches the metrics under TLS and with the password, and tries a wrong one. | service-124 |
| `TestAPipelineThatOutlastsAStopHasNoEffect` | It is back, with the same steps. | A door that is stopping now holds an unfinished pipeline without the limit of 0.5 s. |
| `TestNothingRunsOfAPipelineThatGoRedisCouldNotSendWhole`, `TestAPipelineWhoseRepliesOutlastAStopIsAnswered` | Those of f88932a2 are back, on the fake clock. The first has a long pipeline too. The second demands every answer, and its socket is in memory. | Their stand-ins asked less. |
| f88932a2's test of a pipeline that outlasts a stop, whose packets end with commands | It is back as an expected failure. That of a pipeline beyond the memory is not back. | The first needs a wait behind every large pipeline of redis-py. The second would refuse bulk loads. |
| `TestNothingRunsOfALongPipelineOfNodeBehindAFailure`, which is new | It sends 25,000 commands a second, and at first sent 8,000. **That asks less.** | At that rate a server whose requests come regardless of replies was refused for 10 s (service-118). |
