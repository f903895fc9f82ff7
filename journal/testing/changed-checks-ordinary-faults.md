# Checks that changed with the fixes of ordinary faults

| check | change | reason |
|---|---|---|
| The expected failures of library-22, core-63, core-65 and storage-34 | They lost their tag, and are otherwise the same. | They are fixed. |
| `TestAConnectionToAVanishedSecondMachineDoesNotDelayAnElection` | It lost its tag, and has a script besides its seed. | The seed no longer showed pauses-17. |
| The simulator's observer (`checkIncarnation`) | A tombstone's incarnation counts as the last that its host held. | A start now opens a tombstone's state machine. In seed 10706188 a second machine started on a copy that had only the tombstone, and the observer took the group's own files for another history's. |
| The model of seats | A stale store keeps the operator's word through a crash. | core-63. |
| `make ci-others` | kit, kv and two examples run under the race detector in turns of their own, four tests at once. | [flakes-52](../bugs/flakes/flakes-52-the-kit-starved-kv.md) |
| `TestAnIntermediateThatIsLimitedToADNSDomainWillDo` | Unlike the review's test, its certificate's name has a domain. | Go refuses a URI without one under any name constraint. |
| `TestABuildThatServesSlowlyHaltsTheRolloutAndCanGoBackByItself` | CI runs it under the race detector on the fake clock, and no longer on the real one. Its writer no longer panics if host 3 is down. | On a machine at five times its capacity it panicked, by inference because the rollout had gone on to host 3. The halt needs the other hosts' median to be under about 6 ms. |
| `TestOneStatusShowsRatesThatFollowTheTraffic`, which is new | The same change of clock. | It holds a rate to 5%. The second reader found that a stall of 250 ms could fail it. It has not failed. |
| `TestStoresOfEarlierBuildsOpenWhole` | An export must still equal the old program's byte for byte, but with the one record that carries the fixture's own `IN-MEMORY` file. The test builds that record from the documented format. | The fix of app-4 added the record, and the test had failed since. |
| `TestARestartAfterADissolveLeavesNoNewFiles`, which was new | It is removed, with no second reader. | It demanded that a start delete unstamped files, which the simulator rightly forbids. Two seeds now hold the opposite rule. |
