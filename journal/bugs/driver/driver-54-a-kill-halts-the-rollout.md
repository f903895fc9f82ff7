# driver-54: one kill or reboot halted a rollout, and the demo with it

**Found by** `TestTheDemoPassesAndLeavesNothingBehindEvenIfInterrupted`, after the fix of [driver-35](driver-35-a-crashed-canary.md).

**How it showed.** The demo kills its canary and starts it again. The rollout had always waited for that, and now halted. A rollout of a large fleet would have halted for every reboot.

**The cause.** The driver could not tell a crash from a kill.

**The fix** (`fleet/crashes.go`). The reference service can, since driver-46, and says so in its report. Such a host may start anew once in a run, on the same build and store, if it reports no failure. The second time halts the run, as the kills of a release that runs out of memory should.

**The tests.** The demo's, unchanged, and `TestAHostThatKnowsThatItHasNotCrashedHaltsARolloutAtItsSecondKill`.

**The cost.** One kill of a host for lack of memory passes. So does one exit with an error, unless `afloat supervise` revives the host.
