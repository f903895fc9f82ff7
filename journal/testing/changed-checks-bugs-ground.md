# Checks that changed so that they do not time the machine

| check | was | is | why |
|---|---|---|---|
| kv's tests that use `atServerAndDoor` | real sockets, real clock | the network in memory and the fake clock, with the same limits and workloads | [flakes-53](../bugs/flakes/flakes-53-one-limit-for-thousands-of-round-trips.md) |
| kv's tests that used `withFixedBuffers`, now `withLateAnswers` | the server on real sockets with buffers of 128 KiB, the door in memory | both in memory, where 4 MiB may be unread | Likewise. Each workload has at least 20 MB of replies. |
| `terminal.send` in kv's tests | one write | writes of 1 MiB | In memory a single write never waits. The planted bug `kv-reader-waits-for-the-client` was caught at the server only, and now is at the door too. |
| the torture's `vouchIfAsked` | It vouches if the lost disk's host has a stale replica. | or none at all, while no group has a leader | [flakes-55](../bugs/flakes/flakes-55-an-operator-that-never-vouched.md) |
| `TestARolloutKeepsTheApplicationsOwnGroupsServing` and `TestASurvivorThatIsOnNoRecordYieldsToTheOldHistory`, both new | under the race detector in `test-ci` | there without it, and with it in `test-full`, like the other busy fleets | With the detector on busy cores, the first ran out of its minute in 2 runs of 9, and the second once took 49 s. No limit has changed. |
| `TestAnOperatorIsAnsweredInAFloodOfTLSGreetings`, an expected failure | real sockets only with `AFLOAT_REAL_CLOCK` | always | Without that variable its host listened in memory while its flood dialled real ports, and it passed. |
| `TestAPathThatLosesLargePacketsIsFailingAtBothEnds` | either host may dial | only the one whose connections lose packets | [flakes-54](../bugs/flakes/flakes-54-four-tests-on-busy-cores.md) |
| `TestMSetIsRefusedWholeUntilLevel2`, and the door of kv's tests of `ONCE` | the client leaves a host that is silent for 62 ms | it stays | Likewise. These tests have no fault. |
| `TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey` | 30 s for 50 pipelines | 30 s for each | Likewise. It checks order, not speed. |

## The second reading

An independent tester (a model) read each row, and accepted all. It called the last as strict on order and looser on time. It noted that eleven tests had lost their real sockets, and asked to keep those for the two that depend on the kernel.
So `TestAPipelineRunsThoughItsSenderClosesItsSideAtOnce` and `TestSilentStrangersCannotLockClientsOut` run both ways. On real sockets the first has its 30 s for each reply.
