# fleet-42: two recoveries that know nothing of each other are ordered by their clocks, and can tie

Mended for package `fleet`: see [rival recoveries](../../design/rival-recoveries.md). Without a record it is [a limit](../../limits/impossible-order-of-unrecorded-recoveries.md). The rest is the earlier trace.

**Found by** the design of [ordered histories](../../design/ordered-histories.md).

**How it shows.** Without package `fleet`, or after a restore of the directory while every host that knew is down, a second recovery whose clock is behind gets the lower incarnation.

**No fix of the order.** Take two runs that differ only in which survivor went first, with the clocks shifted to match. Each survivor sees the same in both, so it chooses the same incarnation, and one of the runs has the wrong order.
Only a record that both reach tells them apart. `RecoverAs` and the fleet's reservations are that.

**The tie** needs the same host, or logs with different members, within the same few seconds. All 64 bits of an incarnation are taken, on disk and in both dialects, so a tie-breaker needs a new level, and would not help a group below it.

**A tie that needed no coincidence is mended.** If the last epoch was ahead of the clock, as after a recovery by f88932a2 or under a wrong clock, every recovery took the next one. So two restores of one backup always tied, however far apart.
Package `fleet` now adds the time of day in that case (`TestTwoRecoveriesDoNotTieThoughTheEpochIsAheadOfTheClock` failed without it). They then tie only within the same seconds of any day.
That uses up to 86,400 epochs for each such recovery. `Group.Recover` is unchanged, as are epochs beyond the year 2097.

**No rule removes every tie.** Two copies of one backup, with equal clocks and no contact, can differ only by what they draw at random, and two draws from 32 bits can be equal.

**An attempt that failed: stop both.** When two records were merged and neither had the other's last recovery, we added an incarnation above both. That gives both up, until an operator recovers the group from one.
It also stops a healthy fleet whose clocks are right. After the same backups had been restored twice, one spare that remembered the first restore ended every group by returning (`TestASpareThatRemembersAnEarlierRestoreStopsNoGroup` failed with it).
That run differs from the bug only in the clocks, so no rule can stop one and spare the other. Nor does stopping save a write: both histories have answered by then, and the loser's replicas are stopped, named by status, and kept as it is.
So the wrong history serves only if the second operator's clock is behind by more than the time between the two, and hosts that this operator has named as dead still run.

**The test.** `TestTheLaterOfTwoRecoveriesThatKnowNothingOfEachOtherCounts` is expected to fail.
