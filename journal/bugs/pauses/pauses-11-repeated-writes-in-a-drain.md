# pauses-11: a drain under overload leaves a few writes in doubt

**How it showed.** `TestALeadershipTransferWorksUnderOverload` drains at one moment. Drained at 14 others, 21 of 168 runs had writes that timed out, 76 in all. An attempt at check-8 shifted the test's own run to such a one.

**Cause.** A write that is sent again cannot be refused. [pauses-6](pauses-6-a-drain-under-overload.md) put it first at its follower's window, but at the new leader's it queued last. And among such writes the latest went first.

**Fix.** They go first at both, in their order of arrival. Of the same 168 runs, 12 then had such writes, 35 in all.

**Test.** That test had 4 unknown outcomes without the fix. Its cases, and those of five hosts with overloaded processors, pass or fail with small shifts in time. With only the first half of the fix, one of the latter failed in place of another.

**Cost.** None seen.

**The rest.** `TestADrainUnderOverloadLeavesNoWriteInDoubtWheneverItBegins` still had unknown outcomes in 5 of its 28 cases. A trace of each showed writes that were first sent when nearly 4 s old, and writes that the old leader had held and dropped, which then queued twice more.
Now the first are refused, the old leader refuses the second, and a repeat passes the shared window: see [the design](../../design/distance-and-deadlines.md). That test is unchanged, and passes.

**Attack.** Someone else only read it. It changes the order of a queue, and nothing else. The search for a place takes as long as there are such groups in line.

**Later.** The test that was left passes with the shorter queues of [flows](../../design/flows.md).
