# Planted bugs that later rules had hidden from their checks

All 250 were planted in the product's code of 0d85ae7b, on four cores. 242 were caught by every check that they name. The fixes after that commit were not covered.

| bug | what happened | now |
|---|---|---|
| `full-closures-close-nothing-more` | Its test tried only a slot that had been closed before the table was full. | Caught by `TestAFailureBeyondTheTrackedSlotsStillClosesItsOwn`. |
| `mark-kept-by-restored-memory` | The file `DISOWNED` now says the same as the voided mark. | Caught by `TestADisownedStoreIsUnprovenThoughItsDiskTakesNoWrite`. |
| `history-recovery-ignored-in-a-handover` | In its test the successor no longer gets that vote, even with the bug. | Caught by `TestAVoterThatHasMetARecoveryGrantsNoVoteThatNoPreVoteHasPreceded`. |
| `recovery-serves-unrecorded` | A second guard hid it from the simulator. | It removes both guards, and both of its checks catch it. |
| `standing-no-plus-one` | It survived 3,000 seeds. Its script caught it. | The sweep is no longer among its checks. `TestAnOldDiskAndAVoterThatHasMissedAWriteMakeNoQuorum`, a script in the simulator, catches it. |
| `standing-roll-call-ignored` | It survived its tests of the simulator and of whole hosts. Its script caught it. | Both checks have a new case, in which the learners answer the hosts' questions and are then cut off. All three catch it. |
| `standing-unproven-few` | It survived both of its checks. | Its test had two silent hosts, which now stop the old disk first. `TestABackupFromWhenItWasTheOnlyVoterDoesNotServeWithoutItsOnePeer` has one, and catches it. The sweep is no longer among its checks. `TestAnOldDiskOfASoleVoterWaitsThoughTheOtherHostsHaveAnswered`, a script in the simulator, catches it. |
| `standing-witness-not-awaited` | Its patch did not apply. | The patch has been mended. Its test fails when the same change is made by hand. |

`make mutants` at first failed for three of these. The random sweep was not made to catch the two that it misses, so it is weaker there than it was. [The wait for peers' notes](../bugs/core/core-141-old-disks-outran-their-answers.md) explains only part of that. With that wait removed too, the simulator's test catches `standing-roll-call-ignored`, but the test of whole hosts does not, and `standing-no-plus-one` survived the 1,344 seeds that were run. The notes themselves probably make those old disks stale first.
The former tests of the first three stay, unchanged.
