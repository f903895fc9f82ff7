# money-3: a timed write got a false `ErrLevel` after a restart

**Who found it.** A tester of the core.

**How it showed.** After a restart, 8 to 10 of 10 timed writes were told that the group was at level 1.1, though it was at level 3. A session gives up on that.

**The cause.** The host judged the level by its own replica, which had only loaded a snapshot from before the raise.

**The fix.** The replica catches up to a read index before it refuses, as proposals already did. It does the same before it takes itself for the only voter.

**The cost.** None for a group with several voters at level 3.

**The test.** `TestAReplicaThatHasJustStartedDoesNotDenyItsGroupsLevel`.
