# A commit of 100,000 groups took 7 GB on each host

**Found by** the tester of limits, without a script.

**How it showed.** A host's memory rose from 1.9 to 7 GB during `rollout commit`. With 40,000 groups on three cores, the hosts became so busy that groups lost their leaders, and the commit was refused.

**Cause.** A comparison that failed once looked for its group's leader in the hosts' whole reports. A new round of those began every few milliseconds, though a report took a second, and a host made all at once. That slowed the hosts, so more comparisons failed.

**Fix.** A comparison asks for the one group. A host makes one report, and one list of groups, at a time, and gives it to all who had asked before it began. So no answer is older than its request.

| groups on three hosts | MB before the commit | peak, before the fix | after | the commit, before | after |
|---:|---:|---:|---:|---|---|
| 20,000 | 420 | 924 | 512 | 27 s | 19 s |
| 40,000 | 830 | 2,597 | 902 | refused after 63 s | 44 s |

Each is one run, of a switch from flat to Pebble. The later build also has the same day's other changes to comparisons. 100,000 groups were not run again.

**Cost.** A report may wait for the one before it, and so take twice as long.

**Tests.** `TestManyCallersShareOneReportAtATimeAndNoneGetsAnOldOne`, `TestAComparisonFindsALeaderWithoutTheReportsOfAllGroups`.
