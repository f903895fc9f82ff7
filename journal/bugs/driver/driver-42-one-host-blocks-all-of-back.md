# driver-42: one host without the old release blocked all of `rollout back`

**Found by** an independent test of upgrades, on real processes.

**How it showed.** An empty spare with only v2 joined during a rollout. Status said that the way back was narrowed, and `back` took none of the five other hosts back.

**The cause.** The check that every host has what its move takes was made for the whole plan, as is right going forward.

**The fix** (`fleet/plan.go`). Going back, each host gets that check in its own turn, before it is touched, and is passed over. The plan names it.

**The test.** `TestGoingBackPassesOverAHostThatLacksTheOldRelease` failed without the fix. The finder's script passes.

**The cost.** None.
