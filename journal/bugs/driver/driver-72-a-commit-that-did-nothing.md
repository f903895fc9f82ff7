# driver-72: after an earlier commit, an upgrade by hand could not be committed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A fleet that was committed to v1 went to v2 and Pebble by hand. `rollout commit` succeeded, raised nothing and kept the mirrors.

**The cause.** With no rollout open, a new commit was made only if the hosts were still at the last commit's release and backend.

**The fix.** If no host is left behind, and all are at one other place or all support higher levels, the commit goes by what they run, as a first commit does. It refuses if they differ. Status advises that commit.

**The test.** `TestAnUpgradeByHandIsCommittedThoughAnEarlierCommitIsOnRecord`. The finder's script passes.

**The cost.** None.

**What is left.** While only some hosts have been upgraded by hand, the command still finishes the last commit, names that, and succeeds.
