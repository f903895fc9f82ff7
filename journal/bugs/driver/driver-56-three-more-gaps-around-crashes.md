# driver-56: three more gaps in how a rollout treats crashes

**Found by** an independent attack on the fixes of driver-35 and -46, on real processes.

| how it showed | the cause | the fix |
|---|---|---|
| A canary crashed while it copied to the new backend, and the rollout moved every host. | A backend counted as new only once it was the authority. | It also does while it is the target of a copy. |
| Between two runs the canary crashed, the operator's own tooling started the old program, and nothing showed. | A host looked only for crashes of its own program. | One without a supervisor names whichever has crashed. |
| Two hosts had fallen back. The advised command for each was refused because of the other. | Every such host blocked a run that did not name it. | A run that names only such hosts is not blocked by others. |

**The tests.** `TestACrashDuringTheCopyToANewBackendHaltsTheRollout`, `TestAHostWithoutASupervisorNamesTheProgramThatHasCrashedOnItsStore` and `TestEachOfTwoHostsThatHaveFallenBackCanBeTriedAgain` failed without the fixes. The finder's scripts pass.

**The cost.** None.
