# Checks of the door that changed with its bug fixes

| test | change | why |
|---|---|---|
| `TestEachPipelineOfGoRedisHasItsOwnDeadlineWithAndWithoutTLS` | Its client gives the version 9.24.0 with its name, as the library does. | Its pipelines take 2.9 s, which suits only a go-redis with a timeout of 5 s. Without a version a door now assumes 3 s. |
| `TestADoorInsideAHostOpensNoConnectionToItsOwnGroups` | The door's own host must accept no connection, the others one each at most, and no host may get a read or a write over one. Before, no host could accept any. | A door now exchanges notices with two other hosts. |
| `TestTheStateOfAConnectionKeepsItsGoldenBytes` | The bytes have one more field, `Password`. `TestAConnectionFromADoorOf93481c62StaysAuthenticated` reads the former bytes. | service-49 |
| `TestADoorThatHasReachedNoHostIsNotNamedAsMaster` | It was an expected failure, and passed unchanged. It now runs on the fake clock, and reads the master from `CLUSTER NODES`. | It failed once in 60 runs on crowded cores, in its set-up: the real port that it frees and opens again was in use. |
| `TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself`, which is new with these fixes | Behind a small first command its gap is 20 ms, and was 500 ms. **That is weaker.** | The rule that passed it refused clients that wait for each reply (service-44). |
