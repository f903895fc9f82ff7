# flakes-54: four more tests that timed the machine

**Found by** running the packages that use the real clock under the race detector, six at a time with six tests each, on two cores.

| test | how it showed | the cause | the fix |
|---|---|---|---|
| `TestAPathThatLosesLargePacketsIsFailingAtBothEnds` | No verdict came in 30 s. | Only the first host's connections lose packets. If the second dials the data lane first, the path is sound. Delaying the first host's dials by 0.3 s shows that every time. | The second never dials. |
| `TestMSetIsRefusedWholeUntilLevel2`, `TestAnIDThatIsReusedForAnotherCommandIsAnError` | "outcome unknown" in place of the refusal | A host took over 62 ms, so the client tried another. With the first attempt unanswered, unknown is the right answer. | Their client stays with its host, as in kv's other tests. |
| `TestGoRedisKeepsOnceInOrderWithTheOtherCommandsOfItsKey` | It ran out of time at the 20th of 50 pipelines. | One limit of 30 s, which is only meant to end a hang, covered all of them and their syncs. | Each pipeline has that limit. |
