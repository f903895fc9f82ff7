# fleet-9: before the commit, a repair could cost a group its majority

**How it showed.** A group of three had lost a host. The new one failed while other groups were being copied, and the group stopped, though the two hosts that had served it were up.

**The cause.** Without joint consensus the new host got its vote as soon as it had caught up, and the dead voter went only after all 32 groups of the batch. Meanwhile the group needed three of four.

**The fix.** At every level the new host stays a learner until the placement is recorded. Then it gets its vote, if it is still healthy, and the old voter is removed by the next order. No pause is heeded between the two.

**The test.** `fleet/heir_dies_in_a_repair_test.go`. Without the fix the group has the voters 1 to 4, and takes no write.

**The cost.** Until its batch is copied, a group has one voter less than it could have.

**Attack.** If the new host failed between those two orders, or the driver was killed there and the host failed before the next run, the group stopped all the same.
So a group with a bare majority of an odd number now removes a voter that is down first (`goesFirst`). Its quorum stays as large, and is the same hosts: two of two in place of two of three.
The voter must be silent on its admin port too, since a new leader has heard from nobody, and a live voter must not go before its heir votes. It is asked once the batch is copied.
While it was asked only as the move began, one that died during the copy was missed (`TestAGroupDoesNotNeedItsNewHostThoughTheOldOneDiedDuringTheMove`, which failed then).
`TestAGroupDoesNotNeedItsNewHostThoughARepairIsKilledBetweenTwoChanges` and `TestARepairThatIsKilledInTheMidstOfASwapLeavesItsGroupsServingAndIsFinished` got no answer from the group without this.

**What that costs.** If the driver is killed between the two, the group has two voters until the command is run again, and the host that was down cannot help it by returning.
The new host still votes first if the move needs the dead voter's accepted store, or if that voter lives until the swap begins. A silent machine costs each batch one second.

**Attack on that.** No write was lost or counted twice when the driver was killed between the two changes, and then the old host returned, or the new one died, or all three restarted. No host of the two may be stopped by a rollout meanwhile.
A voter that only the driver could not reach kept its vote until its heir had one.
But a group of five removed an accepted voter before one that was not, and its repair then halted for an acceptance that the plan had not named. The one that is not accepted now goes first
(`TestADeadVoterDoesNotGoFirstIfTheMoveNeedsItsAcceptedStore`, which failed first).

**Attack on that order.** It held. `goesFirst` and a model of `shrink` went through 38,777 moves of two to six voters, with every choice of leavers, dead hosts and accepted stores that a plan allows. None lost its accepted majority on the way.
If both a leaver and a voter that stays are dead, a live leaver may be named before the dead one. The leader appends no change that would leave it without a healthy majority, so that can only halt the command (read).

**Attack on asking again** (by reading). A voter that is silent only for that moment goes first only if the leader does not hear it either, and the quorum is then the same hosts. Nothing was found.
