# fleet-7: `rollout back` refused exactly when the new release had broken something

**How it showed.** A bug in v2 stopped one group's replicas. On all hosts, `back`, `forward` to a fix and `restart` said "no leader: group 1; mend that first". On two hosts of five, each "cannot be spared"
because of the other. One dead cell kept the others on v2. After a commit, two hosts of a cell that came back on v1 could never be retrieved.

**Cause.** A run wanted a leader in every group, and a restart wanted every other voter fit, though only a restart could make them so. And a leader with no fit follower could not finish its drain.

**Fix** (`fleet/ailing.go`). A replica that has been unfit for half the patience is ailing. Its host goes first, and nobody waits for it. A restart must still leave a group that serves a majority of voters that
acknowledge, by the leader's word (`Member.Acknowledges`) and their own, and one that is fit. A group is taken not to serve only if its leader and all who follow it have stopped, or every host that answers has long known no leader.
Other than going back, the rule is only for hosts that ail themselves and are about to change release or be restarted, so a bad release still halts its own rollout. A drain does not wait for a leader that cannot apply
and has no successor. Status advises going back, and no longer a recovery.

**What was tried.** Giving up every group for which no leader reports restarts a host that a leader out of the driver's reach needs (`TestGoingBackRestartsNoHostThatALeaderOutOfReachNeeds`).
Looking only for replicas that have stopped misses a release that hangs.

**Tests.** `TestGoingBackWorksWhenTheNewReleaseHasStoppedReplicas` and the others of its file, `TestACommitRetrievesTwoHostsThatShareAGroup`, and on real processes under load `TestAFleetUnderLoadLeavesAReleaseThatHasBrokenAGroup`.
Without the fix the commands end with the refusals above. `TestNoMixOfTroublesLetsARestartTakeTheMajorityOfAGroupThatServes` tries every mix of ten states in groups of three and five.

**Cost.** A run that finds an unfit replica waits up to half its patience before it begins. While replicas ail, a restart can leave a group with a bare majority. Reports have a new field. A leader of an earlier build does not fill it in,
so each look at its ailing followers takes half a second more, and status says meanwhile that they would be passed over. Its drain waits as before. Speed was not measured.

**Attack.** Real hosts went from ea7e7c7's v1 to a faulty v2 of this build. Status called the way back open, but `back` left four hosts of five on v2: the first that was back led the group, and did not say that the others acknowledge.
The driver now asks such a leader twice how far they are (`fleet/earlier_leader.go`, `TestGoingBackToAnEarlierBuildGetsPastTheReplicasThatHaveStopped`), and the same run ends on v1, also for a release that hangs.
In a group without writes, that could not tell an ailing follower which hears its leader and is no longer heard by it, so a restart could cost the group its majority. That leader reports no time of last contact,
but it counts the messages from each host. The driver now counts on a follower only if that count rises between its two looks
(`TestGoingBackToAnEarlierBuildDoesNotCountOnVotersThatItsLeaderNoLongerHears`, in which four followers were counted on before, and two are now). The count is the host's, so it shows a cut link, and not a release that drops one group's answers alone.

**Attack on the count** (by reading). Nothing was found. A count that is missing, or that a restart has lowered, counts on nobody.
