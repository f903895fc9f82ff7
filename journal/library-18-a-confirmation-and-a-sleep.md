# A confirmation of leadership did not age while the machine slept (library-18)

**How it showed.** By reading. A leader's machine is suspended, and a successor is elected. When it wakes, `ConfirmLeadership(ctx, 50*time.Millisecond)` succeeds from memory, with a confirmation that is hours old.

**The cause.** The age was taken by Go's monotonic clock, which on Linux stands still during a sleep. A process that is only stopped was not affected.

**The fix.** The age is the greater of those by the two clocks. A wall clock that jumps forward then costs one question to a quorum, and one that jumps back changes nothing.

**The test.** `TestAConfirmationOfLeadershipAgesWhileTheMachineSleeps` moves the two readings of a confirmation apart, as a sleep does. It succeeded from memory without the fix. No real machine was suspended.

**The cost.** One more reading of the clock; not measured.

**Left.** If a hypervisor stops both clocks, the guest cannot know that time has passed (`TestAConfirmationOfLeadershipAgesWhileAllOfTheMachinesClocksStand`, which is expected to fail). A `within` of 0 rests on no clock, and the guide says when to use it. The term is a sound fencing token in any case.
To ask a quorum at every call would mend that too, but would take the meaning from `within`.

**Attack.** Someone else read the fix, which held, and wrote the test of what is left.
