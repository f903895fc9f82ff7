# flakes-121: four tests of fleets fail on overloaded cores

**Found by** repeating the tests of `fleet` on the real clock, under the race detector, on six cores that also ran other parts of CI. The disk was shared with other work. Seven of about 3,200 runs failed.
None has failed at the load that CI gives them. **Nothing was changed.**

| test | how it showed | what is known |
|---|---|---|
| `TestADriverKilledAtAnyStepGoesOn`, `TestARestartGetsPastAGroupThatHasStopped`, `TestGoingBackWorksWhenTheNewReleaseHasStoppedReplicas` | Each ran out of its minute once. | They took 13 to 19 s of processor time, and every test beside them was three to five times slower than usual. With room they take 9 to 14 s. In 50 or more further runs of each without the detector, none stalled. |
| `TestInitSendsEachHostFewCopiesAndEachMarkOnce` | Four runs within two minutes sent 36 to 79 marks, where 30 are due. | They took 51 to 73 s, where 30 are usual. A host sends its mark again after 5 s without an answer, and so does a new leader, so the count holds only while nothing is that slow. Which of the two happened was not seen: 22 runs that logged timeouts had none, and passed. |

The last test also allows 120 copies of the directory. Even on the fake clock the count varies, from 64 to 111 in about 140 runs, with how many hosts are sent the draft and an early version.

Two tests sleep through most of their limit. `TestAHostWithALongerElectionTimeoutCausesNoElections` takes 51 s of its 63, and `TestAnUnfinishedBootstrapHoldsBackMarksAndNoOtherNews` 53 s of its 72. Neither failed.
