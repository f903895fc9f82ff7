# fleet-36: a lost group could not be recovered "because the directory has a leader"

**Found by** an independent test of backups and recoveries, on real processes.

**How it showed.** Two hosts died while a move of the directory was recorded and unfinished. Its voters had a leader, but most of its placed hosts were down.

**The cause.** The command judged by the placement whether the directory needed a recovery too.

**The fix.** It goes on whenever the directory has a leader.

**The test.** `TestAGroupIsRecoveredBesideADirectoryThatHasALeaderAndLacksItsPlacedHosts` failed without the fix.

**The cost.** None.
