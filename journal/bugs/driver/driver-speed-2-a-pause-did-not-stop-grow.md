# driver-speed-2: a pause did not stop `grow`

**Found by** the tester of upgrades, as `upgrade/7`.

**How it showed.** `rollout pause` said that nothing was at work, and `grow` made sixty more moves. Rollouts ran beside it.

**The cause.** `grow` held the fencing lock only while it added groups.

**The fix.** `fleet.Client.Grow` holds the lock for the moves too, and each move first looks for a pause. A plan of one move and no new group takes no lock, as the hosts carry that move out by themselves, and `kit.Client.Split` needs no operator's certificate for it.

**The tests.** `TestGrowthExcludesARolloutAndIsStoppedByAPause`.

**The cost.** Automatic repair waits for `grow`, as it does for a rebalance. `grow` now needs the directory to have a leader while it moves slots.
