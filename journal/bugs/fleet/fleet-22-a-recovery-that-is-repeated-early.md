# fleet-22: a recovery that was repeated while its survivor rebuilt the group gave it two histories

**How it showed.** `group recover` was killed while the survivor wrote its snapshot, which can take minutes and goes on by itself. Run again, as the documents advise, it chose another survivor with the same log, which agreed.
Each would then lead a history of its own and acknowledge writes, and only one can be kept. Without such a second host the advice was to restart the first. A little later, just before the survivor's election, the command said that a majority was up.

**The cause.** A replica that is being recovered from counts as stopped, both to the plan and to a probe. And only a sole member that already led was taken for rebuilt.

**The fix.** The plan refuses while any replica is being recovered from, and says to wait. Such a replica names itself as the leader when it is probed, so `Group.Recover` refuses too. A proven sole member counts as rebuilt before it leads.

**The tests.** Without the fix, `TestNoGroupIsRecoveredFromASecondReplicaWhileTheFirstIsAtIt` ends with two histories, `TestARecoveryThatIsRepeatedWhileTheSurvivorRebuildsChoosesNoOther` gets a plan with the other host,
and `TestARecoveryThatIsRepeatedBeforeTheSurvivorIsElectedIsFinished`, which edits the survivor's reports, is told of a majority.

**The cost.** If the first recovery never ends, its host must be restarted or stopped before another can begin. No bytes change. Two calls of `Group.Recover` that probe at the same time can still both go ahead, as its documentation says.
