# A confirmation of leadership did not age while the machine slept (library-18)

**How it showed.** By reading. A leader's machine is suspended, and a successor is elected. When it wakes, `ConfirmLeadership(ctx, 50*time.Millisecond)` succeeds from memory, with a confirmation that is hours old.

**The cause.** The age was taken by Go's monotonic clock, which on Linux stands still during a sleep. A process that is only stopped was not affected.

**The fix.** Nothing is remembered, and every call asks a quorum. The answer is then never older than the call, which satisfies any `within`.

**The test.** `TestAConfirmationOfLeadershipAgesWhileAllOfTheMachinesClocksStand` confirmed a term that had a successor without the fix. No real machine was suspended.
The tests of the memory, and its two mutants, went with it: see [changed checks](../../testing/changed-checks.md#confirmations-of-leadership).

**The cost.** A call takes a round trip to a quorum, as a read does, where most took none; not measured. A leader that is cut off confirms nothing from that moment, where it went on for `within`. That argument no longer changes anything.

**Attack.** The first fix took the age by the wall clock too. Someone else showed that a hypervisor which stops both clocks defeats that, and the next reader that only speed spoke for keeping the memory.
A third found nothing in the present fix, but the promises and the changelog still described the memory.
