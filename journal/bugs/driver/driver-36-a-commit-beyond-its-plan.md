# driver-36: a commit went further than its plan, without asking

**Found by** an independent test of upgrades, on real processes.

**How it showed.** A committed fleet had been restarted on a build with a higher level. One host was paused as `rollout commit` began. The plan showed the old level, nothing was asked, and the groups were raised for good.

**The cause.** The plan and the run each surveyed the fleet, and the run was bound only to the plan's goal. A silent host hid the higher level from the first.

**The fix.** `Rollout.Planned` binds every run to the goal that was shown, and a commit to its levels. A commit that was planned only to finish an earlier one records no new one. `Commit` binds its own second look, under the claim, in the same way.
`rebalance` had the same gap between its question and its run, and has `Rebalance.Planned`.

**The tests.** Those of `fleet/as_planned_test.go`, which failed with the field ignored. The finder's script passes.

**The cost.** A command whose fleet has changed since its plan must be run again.
