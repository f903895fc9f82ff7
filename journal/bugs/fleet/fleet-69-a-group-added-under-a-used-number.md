# fleet-69: `group add` took a number that the application had used

**Found by** an independent test of the library, on real processes.

**How it showed.** If the application's group was on a host that was down, the number got a second history, and reads differed by host. If it had been dissolved, the new group stayed pending for good, and rollouts halted.

**The cause.** The command looked only at the replicas of hosts that answered.

**The fix.** Before it records any group, it asks each host for tombstones and for notes of foundings (`Host.FirstUsed`). It also refuses while a host is silent that has [announced](fleet-64-a-group-that-no-report-shows.md) groups outside the directory.

**The test.** Both cases of `TestNoGroupIsAddedUnderANumberThatTheApplicationHasUsed` failed without the fix.

**The cost.** One more order to each host. The fleet's groups cannot grow past a number that was used.

**What is left.** Hosts of 93481c62 are not asked. A group that is pending already cannot be withdrawn, since that needs a new op of the directory.
