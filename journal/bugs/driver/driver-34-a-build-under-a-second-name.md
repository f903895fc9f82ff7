# driver-34: a killed rollout to a build that once ran under another name

**Found by** an independent tester of [rollouts between builds](../../design/ends-are-programs.md), on real processes. It is open.

**How it shows.** The supervisors are f88932a2's, and tell no names. Build A once ran as `v2`, and is now installed as `next`. The driver is killed after the canary's restart, and before it has recorded that A is `next`.
The next driver recalls A as `v2`, restarts the canary four times, sees no change, and halts. `rollout back` and then `forward` get past it. Nothing is lost, and `back` is never wrong, since it checks the build.

**Why it is not fixed.** `obeyed` could accept an unchanged build that is on record only under the host's starting name. But so is the build that a failed `back` leaves, and a host that crashed back to that would then pass for one at the goal.
A driver that records its order before it gives it could tell the two apart. The case goes with the last supervisor of f88932a2.

**The test.** `TestAKilledRolloutGoesOnToABuildThatOnceRanUnderAnotherName`.
